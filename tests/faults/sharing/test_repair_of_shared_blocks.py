"""Blocks that forked workers share are counted once through every fault, and can be repaired and moved."""

import json
import signal

import pytest

import store
from actors import BLOCK, FLUSH, Actor, Service
from fleets import assert_dwindles, assert_repaired, assert_shrinks_unless_refused, await_memory, holds_within, loads
from fleets import lose, mib_of, reboot_slowly, slow_down_donors
from runs import start_host


def pool(rig, mib, workers, stride=8):
    """A parent whose pages are all clean, and its idle workers."""
    await_memory(rig)
    return Actor(rig, "pool", f"fill {mib} {stride}", FLUSH, f"child {workers}", commit="touch", limit="2M")


def once_forked(rig, mib):
    return Service(rig, "service", f"fill {mib} 64", FLUSH, "helper", commit="touch", limit="1M")


def assert_hold_at_most(rig, mib):
    assert holds_within(3, lambda: sum(loads(rig).values()) <= mib), f"donors hold over {mib} MiB: {loads(rig)}"


@pytest.mark.known_bug("no-records-are-kept-for-repair", shows="have one copy", depends_on_timing=True)
def test_a_death_is_repaired_however_many_workers_were_granted(make_rig):
    rig = make_rig(donor_mib=256)
    parent = pool(rig, 128, 1)
    parent.ask("child 39")  # It may be refused some.
    lose(rig, "donor0")
    assert_repaired(rig)
    parent.do("read")


@pytest.mark.known_bug("repair-splits-shared-blocks", shows="have one copy", depends_on_timing=True)
def test_a_death_is_repaired_after_the_parent_has_discarded_a_few_pages(make_rig):
    rig = make_rig(donor_mib=256)
    pool(rig, 96, 7).do("discard 4 4096")
    lose(rig, "donor1")
    assert_repaired(rig)


@pytest.mark.known_bug("repair-splits-shared-blocks", shows="donors hold over", depends_on_timing=True)
def test_mending_a_few_shared_pages_takes_no_room(make_rig):
    rig = make_rig(donor_mib=256)
    parent = pool(rig, 32, 4)
    before = sum(loads(rig).values())
    rig.kill("donor0", signal_number=signal.SIGTERM)
    store.tear_pages(rig.store("donor0"), every=BLOCK)
    rig.start_node("donor0")
    rig.await_health()
    rig.wait_for(lambda status: rig.entry(status, "donor0")["counters"]["pages_damaged"])
    rig.await_two_copies()
    assert_hold_at_most(rig, before)
    parent.do("read")


@pytest.mark.known_bug("repair-splits-shared-blocks", shows="donors hold over", depends_on_timing=True)
def test_blocks_stay_shared_though_the_host_daemon_restarts_during_their_repair(make_rig):
    rig = make_rig()
    pool(rig, 96, 10, stride=1)
    slow_down_donors(rig, "200Mbit")
    before = sum(loads(rig).values())
    lose(rig, "donor0")
    for _ in range(4):
        rig.outlast_grace()  # Each new daemon waits that long before it repairs.
        rig.kill("host0")
        assert start_host(rig) is None
    rig.await_two_copies()
    assert_hold_at_most(rig, before)


@pytest.mark.known_bug("shared-blocks-never-move", shows="have yet to move back")
def test_a_rebooted_donor_is_filled_with_blocks_that_were_once_shared(make_rig):
    rig = make_rig(donor_mib=256)
    once_forked(rig, 160)
    reboot_slowly(rig, "donor0")
    assert_dwindles(lambda: 64 - loads(rig)["donor0"], "have yet to move back")


@pytest.mark.known_bug("shared-blocks-never-move", shows="have one copy", depends_on_timing=True)
def test_blocks_that_were_once_shared_make_way_for_a_repair(make_rig):
    rig = make_rig(donors=12, domains="aaaabbbbcccc", donor_mib=200)
    await_memory(rig)
    once_forked(rig, int(mib_of(rig, "latency_room")) - 12)
    reboot_slowly(rig, "donor0")

    def bytes_with_partners_in_its_rack(donor):
        at_risk = json.loads(rig.cli("at-risk", f"a,{donor}", "--json", check=False).stdout)
        return sum(process["bytes"] for process in at_risk["processes"])

    lose(rig, max(rig.donors[4:], key=bytes_with_partners_in_its_rack))
    assert_repaired(rig)


@pytest.mark.known_bug("shared-blocks-never-move", shows="have yet to leave")
def test_a_donor_with_shared_blocks_shrinks(make_rig):
    rig = make_rig(donors=4, donor_mib=256)
    parent = pool(rig, 128, 1)
    assert_shrinks_unless_refused(rig, "donor0", 16)
    parent.do("read")


@pytest.mark.known_bug("silent-hosts-clones-are-all-counted", shows="the room seems to have gone")
def test_the_shared_room_of_a_host_that_is_down_counts_once(make_rig):
    rig = make_rig(donors=5, hosts=2, donor_mib=192)
    pool(rig, 48, 14)
    assert rig.await_two_copies()["repairable_loss"] != "nothing"
    rig.kill("host0", signal_number=signal.SIGTERM)
    assert rig.status_of_all_donors()["repairable_loss"] != "nothing", "the room seems to have gone"
    assert "short of room" not in rig.cli("drain", "donor0", "--no-wait", check=False).stderr
