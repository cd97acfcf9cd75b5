"""In a full fleet with racks, second copies get room before third ones, and third ones get what was promised."""

import math

import pytest

from actors import BLOCK, Service
from fleets import FOUR_RACKS, assert_dwindles, assert_repaired, await_memory, holds_within, loads, lose, may_stop
from fleets import fullest, mib_of
from local_cluster import MiB
from repair.test_room_for_repair import await_down


def start_services(rig, count, mib, **terms):
    for _ in range(count):
        Service(rig, "service", f"fill {mib} 8", "read", limit="1M", **terms)


def lose_rack_while_away(rig, rack, host, donor_mib):
    """The host's daemon returns once the other donors have been filled, or have had ample time for that."""
    rig.kill(host, *rack)
    holds_within(25, lambda: min(loads(rig).values()) >= donor_mib - 4)
    rig.start_node(host)
    for donor in rack:
        await_down(rig, donor, host)


def test_donors_rescue_second_copies_before_third_ones(make_rig):
    rig = make_rig(**FOUR_RACKS, donor_mib=128)
    await_memory(rig)
    start_services(rig, 21, 16, copies=3)
    start_services(rig, 10, 16)
    lose_rack_while_away(rig, rig.donors[::4], "host0", 128)
    assert_repaired(rig)


def test_third_copies_leave_room_for_the_second_ones_of_an_absent_host(make_rig):
    rig = make_rig(**FOUR_RACKS, donor_mib=128, hosts=2)
    await_memory(rig)
    start_services(rig, 6, 16, host=1)
    held = loads(rig)
    racks = sorted((sum(map(held.get, rig.donors[first::4])), rig.donors[first::4]) for first in range(4))
    start_services(rig, 22, 16, copies=3)
    lose_rack_while_away(rig, next(rack for mib, rack in racks if mib >= 32), "host1", 128)
    assert_repaired(rig)


@pytest.mark.known_bug("absent-host-keeps-its-third-copies", shows="have one copy", depends_on_timing=True)
def test_the_third_copies_of_an_absent_host_give_way_to_second_ones(make_rig):
    rig = make_rig(donors=5, donor_mib=96, hosts=2)
    await_memory(rig)
    start_services(rig, 1, 56, copies=3, host=1)
    start_services(rig, 1, 84)  # Three donors could hold two copies of both.
    lose(rig, "donor4")
    await_down(rig, "donor4", "host1")
    rig.await_all_copies()
    views = [view for view in rig.report_of("host1")["donors"] if view["state"] != "down"]
    rig.kill("host1")
    lose(rig, min(views, key=lambda view: view["copies"])["name"])
    assert_dwindles(lambda: rig.node("host0").get("single_copy_bytes", math.inf) / MiB, "have one copy")


def test_third_copies_return_after_a_stop_that_was_called_safe(make_rig):
    rig = make_rig(**FOUR_RACKS, donor_mib=128)
    await_memory(rig)
    Service(rig, "careful", f"fill 112 {BLOCK}", copies=3)
    holder = fullest(rig)
    start_services(rig, 18, 28)
    if may_stop(rig, holder):
        lose(rig, holder)
        assert_dwindles(lambda: mib_of(rig, "missing_third"), "lack their third copy")
