"""A successor takes the host's programs over when their daemon dies, hangs or is replaced."""

import contextlib
import os
import random
import signal
import subprocess
import time

import pytest

from actors import Actor
from local_cluster import MiB, children_of, farfence, process_state, wait_until
from lost_cores import stopped, threads_named
from record import PATIENCE
from runs import next_line, restart_host
from service_manager import ServiceManager


def starts(rig):
    return rig.logs()["host0"].count("listens on")


def replace(rig, signal_number=signal.SIGKILL):
    """Returns when the next daemon has finished its start."""
    before = starts(rig)
    rig.replace_daemon("host0", signal_number)
    wait_until(lambda: starts(rig) > before, PATIENCE, what="the successor to serve")


@pytest.mark.parametrize("terms", [{"roles": "rwsaf"}, {"roles": "rwf", "commit": "touch", "copies": 3}],
                         ids=["by map", "by touch"])
def test_each_is_killed_at_some_stage_of_its_takeover_beside_forks_and_a_dying_donor(make_rig, terms):
    rig = make_rig(donors=5)
    rig.load(size=16 * MiB, **terms)
    dice = random.Random(1)
    supervisor = rig.supervisor("host0")
    for turn in range(12):
        if turn == 6:
            rig.kill("donor0")
        rig.replace_daemon("host0", dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGUSR2]))
        for _ in range(dice.randrange(3)):
            time.sleep(dice.uniform(0, 0.2) ** 2)
            for victim in children_of(supervisor)[:dice.choice([1, 2])]:
                rig.expect_takeover("host0")
                with contextlib.suppress(ProcessLookupError):  # The last kill's victim may have been listed still.
                    os.kill(victim, signal.SIGKILL)
        rig.await_progress(100)
    rig.verify()


@pytest.mark.parametrize("threads", ["all", "urgent"])
def test_a_daemon_that_hangs_is_killed_before_its_successor_serves(rig, threads):
    job = Actor(rig, "job", "fill 32", "read", limit="4M")
    wait_until(lambda: rig.successor("host0"))
    old = rig.pid("host0")
    rig.expect_takeover("host0")
    if threads == "all":
        os.kill(old, signal.SIGSTOP)
        wait_until(lambda: process_state(old) == "T")
        assert job.ask("read") == 0
    else:
        with stopped(threads_named(old, threads)):
            wait_until(lambda: starts(rig) == 2)
            assert job.ask("read") == 0
    wait_until(lambda: process_state(old) is None and f"daemon {old} hangs" in rig.logs()["host0"])


def test_a_daemon_that_is_paused_with_its_supervisor_is_kept(rig):
    job = Actor(rig, "job", "fill 32", "read", limit="4M")
    wait_until(lambda: rig.successor("host0"))
    daemon = rig.pid("host0")
    rig.pause("host0")
    assert job.ask("read", patience=3) == "no answer"
    rig.resume("host0")
    assert job.answer() == 0 and rig.pid("host0") == daemon


def test_so_is_one_that_is_paused_with_it_again_and_again(rig):
    """A thread's sleep goes on only between the pauses, and so takes far longer than a hang may."""
    wait_until(lambda: rig.successor("host0"))
    daemon = rig.pid("host0")
    for _ in range(100):
        rig.pause("host0")
        time.sleep(0.05)
        rig.resume("host0")
        time.sleep(0.005)
    assert "hangs" not in rig.logs()["host0"] and rig.pid("host0") == daemon


@pytest.mark.parametrize("signal_number, status", [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_nothing_outlives_the_supervisor(rig, signal_number, status):
    wait_until(lambda: rig.successor("host0"))
    family = children_of(rig.supervisor("host0"))
    os.kill(rig.supervisor("host0"), signal_number)
    assert rig.await_exit("host0") == status and len(family) == 2
    wait_until(lambda: not any(map(process_state, family)))
    assert starts(rig) == 1


def test_a_service_manager_hears_the_same_supervisor_through_a_takeover(rig):
    with ServiceManager(rig.dir / "notify") as manager:
        rig.wrap("host0", manager.prefix)
        restart_host(rig, no_successor=False)
        replace(rig, signal.SIGUSR2)
        before = manager.watchdog_reports
        wait_until(lambda: manager.watchdog_reports > before, PATIENCE)


def test_a_successor_has_the_changes_that_were_made_while_it_stood_by(rig):
    wait_until(lambda: rig.successor("host0"))
    rig.cli("set-host", "host0", "--cache=48M")
    replace(rig)
    assert rig.report_of("host0")["cache_bytes"] == 48 * MiB


def test_settings_from_a_pipe_are_not_lost_to_the_supervisor(rig):
    script = 'exec "${@/#\\/dev\\/null/\\/dev\\/stdin}" < <(printf "$0")'
    rig.wrap("host0", ["bash", "-c", script, '[host]\\ncache="48M"'])
    restart_host(rig, no_successor=False, cache=None)
    assert rig.report_of("host0")["cache_bytes"] == 48 * MiB


def test_a_daemon_is_not_stopped_for_a_successor_that_cannot_start(rig):
    job = Actor(rig, "job", "fill 32", "read", limit="4M")
    daemon = rig.pid("host0")
    changes = rig.dir / "host0.identity" / "changes.json"
    changes.write_text("rubbish")
    os.kill(rig.supervisor("host0"), signal.SIGUSR2)
    wait_until(lambda: "the daemon is not replaced" in rig.logs()["host0"])
    assert job.ask("read") == 0 and rig.pid("host0") == daemon
    changes.unlink()
    replace(rig)
    assert job.ask("read") == 0


def test_a_job_that_starts_while_the_daemon_is_away_waits_and_says_so(rig):
    rig.kill("host0", signal_number=signal.SIGTERM)
    job = rig.spawn([*rig.prefix(), "echo", "done"], stderr=subprocess.PIPE)
    assert "waiting for it" in job.stderr.readline()
    rig.start_node("host0")
    assert next_line(job) == "done"


def test_a_job_fails_at_once_where_no_daemon_has_run(tmp_path):
    result = farfence("run", f"--socket={tmp_path}/host.sock", "--", "true", check=False)
    assert result.returncode == 125 and "waiting" not in result.stderr
