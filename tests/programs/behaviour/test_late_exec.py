"""Once exec has killed the evictor, no new daemon could serve a fault. So by then it needs no absent page."""

import os
from pathlib import Path

import pytest

from local_cluster import BUILD, MiB, evictors_of, wait_until, waits_for_a_page

LATE_EXEC = BUILD / "tests/programs/late_exec"


def has_evictor(pid):
    return bool(evictors_of(pid))


def has_become_echo(pid):
    return Path(f"/proc/{pid}/exe").resolve().name == "echo"


@pytest.mark.parametrize("kind", ["mutex", "discarded-mutex", "own-list", "tid-word"])
def test_exec_waits_for_the_host_daemon_only_while_the_evictor_lives(kind, make_cluster):
    cluster = make_cluster(cache="16M", donor_size="1G")
    program = cluster.start([LATE_EXEC, kind], env={**os.environ, "QUOTA_BYTES": str(8 * MiB)}, limit="8M",
                            attach="at-once")
    assert program.stdout.readline() == "ready\n"
    cluster.pause("host0")
    print(file=program.stdin, flush=True)
    wait_until(lambda: waits_for_a_page(program.pid) or has_become_echo(program.pid))
    if kind in ("mutex", "tid-word"):
        assert has_become_echo(program.pid)
    else:
        assert waits_for_a_page(program.pid) and has_evictor(program.pid)
    cluster.restart("host0")
    assert program.stdout.read() == "started\n"
