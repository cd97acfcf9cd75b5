"""A repair keeps the pace that the manual promises, and holds up no access. The long ones are judged by their start."""

import signal
import time

import pytest

from actors import BLOCK, Actor, Service
from check import REPAIR_SECONDS
from fleets import await_memory, holds_within, loads, lose, mib_of, seconds_to_repair
from local_cluster import MiB, execute, wait_until


def lose_one_in_each_of_two_racks(rig):
    """Of three racks of two. All the free room is then in the third, so most repairs first need a move."""
    lose(rig, "donor0")
    rig.await_two_copies()
    lose(rig, "donor1")


def assert_on_course(rig, watch):
    """Twice in a row, since one slow spell may be the machine's."""
    slow_spells, began = 0, time.monotonic()
    while (rest := seconds_to_repair(rig, watch)) > 0:
        needed = time.monotonic() - began + rest
        slow_spells = slow_spells + 1 if needed > REPAIR_SECONDS else 0
        assert slow_spells < 2, f"at this pace the repair takes {needed:.0f} s"


@pytest.mark.timed
def test_a_repair_that_needs_moves_is_on_course_for_ten_minutes(make_rig):
    rig = make_rig(donors=6, domains="abcabc", donor_mib=186 << 10, unbacked=True)
    for _ in range(3):
        Service(rig, "service", f"fill {120 << 10} {16 * BLOCK}", limit="4M")
    lose_one_in_each_of_two_racks(rig)
    rig.outlast_grace()
    assert_on_course(rig, watch=3)


@pytest.mark.timed
def test_writes_go_on_during_a_repair_that_needs_moves(make_rig):
    rig = make_rig(donors=6, domains="abcabc", donor_mib=14 << 10, unbacked=True)
    services = [Service(rig, "service", f"fill 1024 {BLOCK}", limit="512K") for _ in range(26)]
    lose_one_in_each_of_two_racks(rig)
    for service in services:
        service.do("thread; repeat; write-any; sleep 10000")

    def is_repaired():
        repaired, longest = mib_of(rig, "single_copy") == 0, max(service.do("longest-ms") for service in services)
        assert longest < 3000, f"a write waited {longest} ms"
        return repaired

    wait_until(is_repaired, 120)


@pytest.mark.timed
@pytest.mark.known_bug("repair-stays-on-a-lossy-path", shows="the repair crawls", depends_on_timing=True)
def test_a_repair_goes_around_a_lossy_path_between_two_donors(make_rig):
    execute("ip link set lo mtu 1500 gso_max_segs 1".split())
    rig = make_rig(donors=9, domains="abc" * 3, donor_mib=192)
    await_memory(rig)
    job = Actor(rig, "job", "fill 96", "read", limit="4M")
    before = loads(rig)
    source, victim = sorted(before, key=before.get)[-2:]
    rig.kill(victim, signal_number=signal.SIGTERM)  # Its repair waits, but writes show where that will go.
    job.do("write 8")
    stand_in = wait_until(lambda: [donor for donor, mib in loads(rig).items() if mib > before[donor]])[0]
    rig.cut([source], [stand_in], both_ways=False, percent=45)
    rig.wait_for(lambda status: status["committed_bytes"] > (before[source] + 32) * MiB)
    # A full group has 16 GiB. At the pace that this needs, these 96 MiB take under 4 s.
    assert holds_within(10, lambda: mib_of(rig, "single_copy") == 0), "the repair crawls over the lossy path"
