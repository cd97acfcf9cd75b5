"""Whatever paging will need later is taken at the start."""

import errno
import os
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, execute, wait_until
from machines import IO_SETUP, KCMP, faking

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def test_under_a_filter_a_process_has_its_aio_request_before_any_page_leaves(cluster):
    """Any user may use the machine's up later."""
    sweeper = cluster.spawn([*faking(KCMP, error=errno.EPERM), *cluster.prefix(attach="at-once"),
                             BUILD / "tests/programs/sweeper", 1])
    assert sweeper.stdout.readline() == "ready\n"
    with open(f"/proc/{sweeper.pid}/maps") as mappings:
        assert "[aio]" in mappings.read()


def test_so_has_a_child_that_has_lived_a_while(cluster):
    script = "import os; os.wait() if os.fork() else (print(os.getpid(), flush=True), input())"
    parent = cluster.spawn([*faking(KCMP, error=errno.EPERM), *cluster.prefix(attach="at-once"), sys.executable, "-c",
                            script])
    mappings = Path(f"/proc/{int(parent.stdout.readline())}/maps")
    wait_until(lambda: "[aio]" in mappings.read_text(), what="the child's request")


@pytest.mark.known_bug("used-up-aio-limit-kills", shows="the child has none", depends_on_timing=True)
def test_so_has_its_child(cluster):
    """One that is kept from a core for a second has lived a while."""
    script = "import os; os.wait() if os.fork() else print(open('/proc/self/maps').read())"
    result = execute([*faking(KCMP, error=errno.EPERM), *cluster.prefix(attach="at-once"), sys.executable, "-c",
                      script])
    assert "[aio]" in result.stdout, "the child has none"


def test_if_they_are_used_up_already_the_start_fails_with_that_cause(cluster):
    result = execute([*faking(IO_SETUP, error=errno.EAGAIN), *cluster.prefix(attach="at-once"), "true"], check=False)
    assert result.returncode != 0 and "fs.aio-max-nr" in result.stderr


SERVICE = {"reserve": "8M", "limit": "8M"}


@pytest.mark.parametrize("step, terms", [("thread", {}), ("thread", SERVICE), ("refusal", {}), ("misses", SERVICE)])
def test_a_filter_that_allows_what_the_manual_asks(cluster, step, terms):
    execute(["prlimit", "--core=0", *cluster.prefix(**terms), BUILD / "tests/programs/least_filter", step])
