"""Programs start others without pause, by posix_spawn and by fork and exec. No healthy one may fail or be killed."""

import itertools
import os
import random
import signal
import time

import pytest

from local_cluster import SLOWNESS, MiB, wait_until
from record import PATIENCE, await_ok

STARTERS = {"roles": "eeee", "size": 4 * MiB, "limit": 16 * MiB}


@pytest.fixture
def rig(make_rig):
    rig = make_rig(donors=4, donor_mib=1024, polling_cores=4)
    rig.recorder("reserved", roles="w", size=8 * MiB, reserve=2 * MiB).do("work")
    return rig


def start_storm(rig):
    rig.recorder("plain", plain=True, **STARTERS).do("work")
    rig.recorder("library", **{**STARTERS, "roles": "ee"}).do("work")


def started(rig):
    return sum(name.startswith("child") and name.endswith("main.history")
               for recorder in rig.recorders for name in os.listdir(recorder.dir))


def await_children(rig, count, patience=PATIENCE):
    goal = started(rig) + count
    wait_until(lambda: started(rig) >= goal, patience, what="programs to be started")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "asked to stop"])
def test_the_host_daemon_restarts(rig, signal_number):
    start_storm(rig)
    dice = random.Random(1)
    for _ in range(15):
        await_children(rig, 5)
        time.sleep(dice.uniform(0, 0.05))
        rig.kill("host0", signal_number=signal_number)
        rig.start_node("host0")
    rig.await_health()
    rig.verify()


@pytest.mark.timed
def test_without_a_fault_no_child_is_killed_as_unserved(larger_share, rig):
    """Its parent would fork again, but a thread that waits for any child would learn of a stranger's death."""
    start_storm(rig)
    rig.recorder("forking", plain=True, roles="ffww", size=4 * MiB, limit=2 * MiB, run_class="latency").do("work")
    goal, began = started(rig) + 500, time.monotonic()
    while (before := started(rig)) < goal:
        deadline = time.monotonic() + 20 * SLOWNESS
        while started(rig) < before + 20:
            await_children(rig, 1, patience=min(10, deadline - time.monotonic()))
    assert time.monotonic() - began < PATIENCE * SLOWNESS
    rig.verify()
    assert "killed process" not in rig.logs()["host0"]


def test_waiting_longer_than_an_unserved_child_may_live(rig):
    start_storm(rig)
    for nodes in rig.hosts, rig.donors:
        await_children(rig, 30)
        waiting = rig.recorder("waiting", plain=True, reserve=8 * MiB, **STARTERS)
        for node in nodes:
            rig.pause(node)
        waiting.tell("work")
        time.sleep(2.1)
        for node in nodes:
            rig.resume(node)
        await_ok(waiting.process, "it to work")
    rig.restart("donor1", empty=True)
    await_children(rig, 30)
    rig.verify()


def test_everything_comes_back_from_parents_killed_in_mid_start(rig):
    def userfaultfds():
        links = os.scandir(f"/proc/{rig.pid('host0')}/fd")
        return sum("userfaultfd" in os.path.realpath(link) for link in links)

    def has_survivors(recorder):
        try:
            os.killpg(recorder.process.pid, 0)
        except ProcessLookupError:
            return False
        return True

    committed, descriptors = rig.status()["committed_bytes"], userfaultfds()
    for restarts, paused in itertools.product([True, False], [[], rig.hosts, rig.donors]):
        doomed = rig.recorder("doomed", plain=True, reserve=8 * MiB, **STARTERS)
        for node in paused:  # Its first children then wait for their arguments.
            rig.pause(node)
        doomed.tell("work")
        time.sleep(0.3)
        doomed.kill()
        time.sleep(0.1)
        if restarts:
            rig.restart("host0")
        for node in paused:
            rig.resume(node)
        wait_until(lambda: not has_survivors(doomed), PATIENCE, what="its children to end")
        rig.await_health()
    rig.wait_for(lambda status: status["committed_bytes"] == committed)
    wait_until(lambda: [partition["name"] for partition in rig.partitions()] == ["reserved"], what="partitions to end")
    wait_until(lambda: userfaultfds() == descriptors, what="the daemon to let go of their address spaces")
    rig.verify()
