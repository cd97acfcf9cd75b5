"""Networks that lose packets: all of them, one way only, or some."""

import pytest

from local_cluster import MiB


@pytest.mark.parametrize("deaf, dumb", [(True, True), (True, False), (False, True)], ids=["both", "deaf", "dumb"])
def test_a_donor_is_cut_off_and_returns(make_rig, deaf, dumb):
    """A dumb donor still takes writes and grants, which its host cannot know."""
    rig = make_rig(donors=3)
    rig.load(roles="rwsa")
    if deaf:
        rig.cut(rig.others("donor0"), ["donor0"], both_ways=dumb)
    else:
        rig.cut(["donor0"], rig.others("donor0"), both_ways=False)
    rig.await_problem("PATH_DOWN")
    rig.await_progress()
    rig.await_two_copies()
    rig.heal()
    rig.await_health()
    rig.restart("donor1", empty=True)
    rig.await_progress()
    rig.verify()


@pytest.mark.parametrize("both_ways", [True, False], ids=["both", "deaf"])
def test_a_host_cut_off_from_everything_waits_and_starts_no_repair(rig, both_ways):
    rig.clean_recorder("idle", size=96 * MiB)
    reader = rig.clean_recorder(roles="rr").do("work")
    committed = rig.status_of_all_donors()["committed_bytes"]
    rig.cut(rig.donors, ["host0"], both_ways)
    rig.outlast_grace()
    status = rig.status_of_all_donors()
    assert (status["lost_bytes"], status["committed_bytes"]) == (0, committed)
    assert status["health"] != "ok"
    rig.heal()
    reader.await_progress()
    rig.await_health()
    assert rig.counter("pages_pulled") == 0
    rig.verify()


def test_a_host_is_cut_off_while_it_writes(rig):
    rig.load()
    for _ in range(2):
        rig.cut(["host0"], rig.donors)
        rig.await_problem("HOST_BLOCKED")
        rig.heal()
        rig.await_progress()
    rig.verify()


def test_two_hosts_disagree_about_who_is_dead(make_rig):
    rig = make_rig(donors=3, hosts=2)
    for host in range(2):
        rig.recorder(host=host, roles="rwa").do("work")
        rig.cut([f"host{host}"], [f"donor{host}"])
    rig.await_progress()
    rig.await_two_copies()
    rig.heal()
    rig.restart("donor2", empty=True)
    rig.await_progress()
    rig.verify()


def test_repair_finds_a_way_round_two_donors_that_cannot_reach_each_other(make_rig):
    """Each of the two has a third to turn to."""
    rig = make_rig(donors=4)
    rig.recorder(size=96 * MiB)
    rig.cut(["donor1"], ["donor2"])
    rig.kill("donor0")
    rig.verify()


def test_a_donor_dies_on_a_network_that_loses_packets(rig):
    rig.load(roles="rwsa")
    rig.cut(rig.others(), rig.others(), both_ways=False, percent=5)
    rig.await_progress()
    rig.kill("donor0")
    rig.await_progress()
    rig.await_two_copies()
    rig.heal()
    rig.verify()
