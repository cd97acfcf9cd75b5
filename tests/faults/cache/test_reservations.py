"""A reservation, as the kernel counts it every 5 ms, against neighbours that do their worst."""

import os
import random
import signal
import time

import pytest

from local_cluster import MiB, execute, wait_until
from record import anonymous_bytes, resident_bytes
from tenants import crowded_cgroup, make_cgroup

__all__ = ["make_cgroup"]

CACHE = 64 * MiB
RESERVED = 16 * MiB


@pytest.fixture
def crowded(rig):
    """One service is idle, so that its frames look useless. The other misses all the time."""
    rig.recorder("idle", roles="r", reserve=RESERVED, limit=0)
    rig.recorder("busy", roles="rw", reserve=RESERVED, limit=0, size=48 * MiB, plain=True).do("work")
    return rig


def frames_in_use(rig):
    return sum(partition["resident_bytes"] for partition in rig.partitions())


def verify(rig, **allowances):
    rig.recorders[-1].await_progress(5000)
    figures = rig.verify(**allowances)
    assert figures["resident_samples"] > 0 and figures["samples_below_reservation"] == 0


@pytest.mark.parametrize("habit", ["storm", "dirty", "fork", "mprotect"])
def test_against_busy_neighbours(crowded, habit):
    neighbours = [crowded.neighbour(habit, 64) for _ in range(2)]
    time.sleep(1.5)
    verify(crowded)
    assert [neighbour.poll() for neighbour in neighbours] == [None, None]


@pytest.mark.parametrize("habit", ["lock", "pin"])
def test_against_a_neighbour_that_would_hold_down_more_than_the_cache(crowded, habit):
    """Its calls fail, or it is stopped with a reason. It does not hang, and gets no reserved frame."""
    neighbour = crowded.neighbour(habit, 96)
    if habit == "pin":
        assert neighbour.wait(60) == -signal.SIGKILL and "pinned" in crowded.logs()["host0"]
    else:
        time.sleep(1.5)
        assert frames_in_use(crowded) <= CACHE
    verify(crowded)


def test_a_program_that_pins_more_than_a_large_cache_is_stopped(make_rig):
    """One pass over its pages takes longer than the wait before they are tried again."""
    rig = make_rig(donors=3, donor_mib=2048, cache="512M")
    assert rig.neighbour("pin", 768).wait(60) == -signal.SIGKILL and "pinned" in rig.logs()["host0"]


def test_against_neighbours_that_are_stopped_in_mid_fault(crowded):
    neighbours = [crowded.neighbour(habit, 64) for habit in ("storm", "dirty")]
    for _ in range(5):
        for number in signal.SIGCONT, signal.SIGSTOP:
            for neighbour in neighbours:
                os.kill(neighbour.pid, number)
            crowded.recorders[-1].await_progress()
    verify(crowded)


@pytest.mark.parametrize("habit", ["garbage", "calls"])
def test_against_rubbish_in_a_neighbours_channel(crowded, habit):
    """A new daemon reads the rubbish too, as it takes over."""
    for _ in range(4):
        neighbours = [crowded.neighbour(habit, 8, limit="2M", commit_limit="128M") for _ in range(3)]
        crowded.recorders[-1].await_progress(3000)
        crowded.restart("host0")
        crowded.recorders[-1].await_progress()
        for neighbour in neighbours:
            neighbour.kill()
    wait_until(lambda: len(crowded.partitions()) == 2)
    verify(crowded, scribbler="garbage")


def test_against_a_thousand_neighbours_killed_in_mid_fault(crowded):
    """Afterwards the daemon holds no more than before, and the frames that they had can be reserved."""
    def held():
        return [len(os.listdir(f"/proc/{crowded.pid('host0')}/{what}")) for what in ("fd", "task")]

    def has_faulted(neighbour):
        return resident_bytes(neighbour.pid) > 64 * 1024

    before = held()
    dice = random.Random(1)
    for _ in range(100):
        neighbours = [crowded.neighbour("storm", 8, wait=False) for _ in range(10)]
        for neighbour in neighbours:
            while not has_faulted(neighbour):
                assert neighbour.poll() is None
                time.sleep(0.001)
            time.sleep(dice.uniform(0, 0.002))
            neighbour.kill()
        for neighbour in neighbours:
            crowded.reap(neighbour)
    crowded.wait_for(lambda status: len(status["hosts"][0]["partitions"]) == 2
                     and status["committed_bytes"] == 2 * status["hosts"][0]["committed_bytes"])
    wait_until(lambda: all(now <= then + 16 for now, then in zip(held(), before)))
    crowded.recorder("late", reserve=RESERVED, limit=0).do("work")
    verify(crowded)


@pytest.mark.parametrize("habit", ["storm", "dirty"])
def test_a_new_reservation_takes_frames_from_whoever_can_give_them(rig, habit):
    stopped = rig.neighbour("dirty", 16)
    os.kill(stopped.pid, signal.SIGSTOP)
    giver = rig.neighbour(habit, 96)
    service = rig.recorder(reserve=32 * MiB, size=48 * MiB, limit=0)
    assert frames_in_use(rig) <= CACHE
    service.do("work")
    for _ in range(10):
        assert frames_in_use(rig) <= CACHE
    assert giver.poll() is None
    verify(rig)


def test_a_reservation_that_cannot_be_had_is_refused_with_its_reason(make_cgroup, rig):
    cgroup = crowded_cgroup(make_cgroup, rig, 48)
    hog = rig.neighbour("dirty", 96)
    wait_until(lambda: resident_bytes(hog.pid) > 40 * MiB)
    os.kill(hog.pid, signal.SIGSTOP)
    for size, enter in ("48M", cgroup.enter), ("1G", None):
        refused = execute([*rig.prefix(reserve=size), "true"], check=False, preexec_fn=enter)
        assert refused.returncode == 125 and "cannot reserve" in refused.stderr
    os.kill(hog.pid, signal.SIGCONT)
    rig.recorder(reserve=48 * MiB, size=56 * MiB, limit=0).do("work")
    verify(rig)


def test_a_standing_reservation_is_there_whenever_its_service_starts(make_rig):
    rig = make_rig(reservations="graph=32M")
    hog = rig.neighbour("dirty", 96)
    for _ in range(2):
        os.kill(hog.pid, signal.SIGSTOP)
        service = rig.recorder("graph", limit=0, size=48 * MiB)
        service.watch_reservation(32 * MiB)
        os.kill(hog.pid, signal.SIGCONT)
        service.do("work").await_progress(5000)
        service.finish()
        wait_until(lambda: not rig.partitions("graph"))
        time.sleep(0.5)
        assert anonymous_bytes(hog.pid) <= CACHE - 32 * MiB
    assert rig.verify()["samples_below_reservation"] == 0


def test_a_reservation_holds_while_donors_fail(crowded):
    crowded.neighbour("dirty", 64)
    crowded.kill(*crowded.donors[1:])
    crowded.await_problem("HOST_BLOCKED")
    for donor in crowded.donors[1:]:
        crowded.start_node(donor)
    verify(crowded)


def test_no_eviction_takes_a_service_that_frees_its_own_pages_below_its_reservation(rig):
    rig.neighbour("storm", 64)
    service = rig.recorder(roles="rwsa", reserve=2 * MiB, limit=2 * MiB)
    service.watch_evictions(2 * MiB)
    service.do("work").await_progress(3000)
    rig.restart("host0")
    service.await_progress(3000)
    assert rig.verify()["evictions"] > 100


@pytest.mark.parametrize("roles", ["rpp", "rxw"], ids=["alone", "forking"])
@pytest.mark.timed
def test_a_service_that_discards_and_protects_a_few_pages_at_a_time_keeps_its_reservation(rig, roles):
    rig.neighbour("storm", 64)
    service = rig.recorder(roles=roles, size=8 * MiB, reserve=2 * MiB, limit=2 * MiB)
    service.watch_evictions(2 * MiB)
    service.watch_reservation(2 * MiB)  # It frees too little at once to need an excuse.
    service.do("work").await_progress(3000)
    rig.restart("host0")
    service.await_progress(3000)
    figures = rig.verify()
    assert figures["evictions"] > 100 and figures["resident_samples"] > 0


def test_the_count_at_each_eviction_finds_a_program_that_has_less_than_is_claimed(rig):
    service = rig.recorder(roles="rwsa", reserve=2 * MiB, limit=2 * MiB)
    service.watch_evictions(3 * MiB)
    service.do("work").await_progress()
    with pytest.raises(AssertionError, match="evictions left"):
        rig.verify()
