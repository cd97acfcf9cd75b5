"""Under `--commit touch`, the blocks of forked workers are counted, repaired and moved like any others."""

import json
import signal

import store
from actors import BLOCK, FLUSH, Actor, Service
from fleets import assert_dwindles, assert_repaired, await_memory, holds_within, loads
from fleets import lose, mib_of, reboot_slowly, slow_down_donors
from runs import start_host


def pool(rig, mib, workers, stride=8):
    """A parent whose pages are all clean, and its idle workers."""
    await_memory(rig)
    return Actor(rig, "pool", f"fill {mib} {stride}", FLUSH, f"child {workers}", commit="touch", limit="2M")


def clean_service(rig, mib):
    await_memory(rig)
    return Service(rig, "service", f"fill {mib} 64", FLUSH, commit="touch", limit="1M")


def assert_hold_at_most(rig, mib):
    assert holds_within(8, lambda: sum(loads(rig).values()) <= mib), f"donors hold over {mib} MiB: {loads(rig)}"


def test_a_death_is_repaired_however_many_workers_were_granted(make_rig):
    rig = make_rig(donor_mib=256)
    parent = pool(rig, 16, 1)
    assert parent.ask("child 39") == "ENOMEM"
    lose(rig, "donor0")
    assert_repaired(rig)
    parent.do("read")


def test_a_death_is_repaired_after_the_parent_has_discarded_a_few_pages(make_rig):
    rig = make_rig(donor_mib=256)
    parent = pool(rig, 32, 1)
    assert parent.ask("child 39") == "ENOMEM"
    parent.do("discard 4 4096")
    lose(rig, "donor1")
    assert_repaired(rig)


def test_mending_a_few_inherited_pages_takes_no_room(make_rig):
    rig = make_rig(donor_mib=256)
    parent = pool(rig, 32, 4)
    before = sum(loads(rig).values())
    rig.kill("donor0", signal_number=signal.SIGTERM)
    store.tear_pages(rig.store("donor0"), every=BLOCK)
    rig.start_node("donor0")
    rig.await_health()
    rig.wait_for(lambda status: rig.entry(status, "donor0").get("counters", {}).get("pages_damaged"))
    rig.await_two_copies()
    assert_hold_at_most(rig, before)
    parent.do("read")


def test_a_pool_takes_no_more_room_though_the_host_daemon_restarts_during_its_repair(make_rig):
    rig = make_rig()
    pool(rig, 48, 5, stride=1)
    slow_down_donors(rig, "200Mbit")
    before = sum(loads(rig).values())
    lose(rig, "donor0")
    for _ in range(4):
        rig.outlast_grace()  # Each new daemon waits that long before it repairs.
        rig.kill("host0")
        assert start_host(rig) is None
    rig.await_two_copies()
    assert_hold_at_most(rig, before)


def test_a_rebooted_donor_is_filled_with_the_blocks_of_a_program_that_once_forked(make_rig):
    rig = make_rig(donor_mib=256)
    clean_service(rig, 112).do("helper", "fill 48 64")
    reboot_slowly(rig, "donor0")
    assert_dwindles(lambda: 64 - loads(rig)["donor0"], "have yet to move back")


def test_the_blocks_of_a_program_that_once_forked_make_way_for_a_repair(make_rig):
    rig = make_rig(donors=12, domains="aaaabbbbcccc", donor_mib=200)
    await_memory(rig)
    mib = int(mib_of(rig, "latency_room")) - 12
    clean_service(rig, 64).do("helper", f"fill {mib - 64} 64")
    reboot_slowly(rig, "donor0")

    def bytes_with_partners_in_its_rack(donor):
        at_risk = json.loads(rig.cli("at-risk", f"a,{donor}", "--json", check=False).stdout)
        return sum(process["bytes"] for process in at_risk["processes"])

    lose(rig, max(rig.donors[4:], key=bytes_with_partners_in_its_rack))
    assert_repaired(rig)


def test_a_donor_shrinks_beside_a_parent_and_its_child(make_rig):
    rig = make_rig(donors=4, donor_mib=256)
    parent = pool(rig, 96, 1)
    rig.cli("resize", "donor0", "16M", "--no-wait")
    assert_dwindles(lambda: loads(rig)["donor0"] - 16, "have yet to leave")
    parent.do("read")


def test_a_pool_counts_for_no_more_room_while_its_host_is_down(make_rig):
    rig = make_rig(donors=5, hosts=2, donor_mib=192)
    answer = pool(rig, 48, 4).ask("child 10")
    assert isinstance(answer, int) or answer == "ENOMEM"
    assert rig.await_two_copies()["repairable_loss"] != "nothing"
    rig.kill("host0", signal_number=signal.SIGTERM)
    assert rig.status_of_all_donors()["repairable_loss"] != "nothing", "the room seems to have gone"
    assert "short of room" not in rig.cli("drain", "donor0", "--no-wait", check=False).stderr
