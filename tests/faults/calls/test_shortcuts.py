"""What a process settles without its daemon (small discards, mprotect, hints), racing eviction, fork and faults."""

import os
import random
import signal

import pytest

from local_cluster import MiB, wait_until

SMALL = {"size": 8 * MiB, "limit": 2 * MiB}


@pytest.fixture
def rig(make_rig):
    """With the usual single polling core, only one worker would serve faults."""
    return make_rig(donors=4, polling_cores=4)


def start_purging(rig):
    """The latency class has assistants and early wake-ups. The batch class reads a scan in batches."""
    rig.recorder("plain", plain=True, roles="ppxs", run_class="batch", **SMALL).do("work")
    rig.recorder("library", roles="ppxw", run_class="latency", **SMALL).do("work")
    rig.recorder("resident", roles="pp", size=MiB, limit=12 * MiB, run_class="latency").do("work")


def test_the_host_daemon_is_killed_at_random_moments(rig):
    start_purging(rig)
    dice = random.Random(1)
    for _ in range(4):
        rig.restart_at_random("host0", dice, times=10, longest_gap=0.1)
    rig.verify()


def test_allocators_habits_outlast_both_daemons(rig):
    rig.recorder("pressed", plain=True, roles="mmxs", copies=3, **SMALL).do("work")
    rig.recorder("resident", plain=True, roles="mmx", size=MiB, limit=32 * MiB, run_class="latency",
                 commit="touch").do("work")
    dice = random.Random(1)
    for donor in rig.donors[:2]:
        rig.restart_at_random("host0", dice, times=8, longest_gap=0.1)
        rig.await_health()
        rig.restart(donor, empty=True)
        rig.await_progress()
        rig.await_health()
    rig.verify()


def test_donors_are_destroyed_in_turn(rig):
    start_purging(rig)
    for donor in rig.donors:
        rig.restart(donor, empty=True)
        rig.await_progress()
        rig.await_health()
    rig.verify()


def test_a_program_is_stopped_in_mid_discard_while_the_daemon_restarts(rig):
    recorder = rig.recorder(plain=True, roles="pppp", size=MiB, limit=12 * MiB).do("work")
    for _ in range(15):
        os.kill(recorder.process.pid, signal.SIGSTOP)
        rig.restart("host0")
        rig.await_health()
        os.kill(recorder.process.pid, signal.SIGCONT)
        recorder.await_progress()
    rig.verify()


def test_scans_that_are_read_in_batches_while_their_process_forks(rig):
    rig.recorder(plain=True, roles="sxx", run_class="batch", limit=12 * MiB).do("work")
    for donor in rig.donors[:2]:
        rig.await_progress(5000)
        rig.restart(donor, empty=True)
        rig.await_health()
    rig.verify()


@pytest.fixture
def one_core():
    """There a thread that the daemon wakes often runs before the daemon's next instruction."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.parametrize("plain", [True, False], ids=["plain", "hinted"])
def test_pages_made_read_only_as_soon_as_they_are_written_can_still_leave(one_core, make_rig, plain):
    rig = make_rig(donors=2)
    recorder = rig.recorder(plain=plain, roles="w", size=16 * MiB, limit=MiB, seals=True).do("seal")
    recorder.do("sweep")
    assert recorder.resident_bytes() <= MiB
    rig.verify()


def test_read_only_pages_that_await_write_back_are_read_and_outlast_the_host_daemon(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.recorder(roles="w", size=4 * MiB, limit=16 * MiB, seals=True)
    rig.kill("donor1")
    recorder.do("seal").do("sweep")
    rig.restart("host0")
    rig.start_node("donor1")
    rig.await_health()
    rig.cli("set", recorder.name, "--limit", "1M")
    wait_until(lambda: recorder.resident_bytes() <= MiB, what="the pages to leave")
    rig.verify()
