"""No page is called lost while a donor that is not forgotten may have it."""

import pytest

import store
from fleets import holds_within
from history import Kind
from local_cluster import MiB, wait_until
from losses import give_up_unknown_donors
from record import PATIENCE
from repair.test_rescue import await_rescue, destroy


def await_waiting_for(rig, donor):
    """Until the host says that reads wait for that donor. No page may be lost meanwhile."""
    def says_so(status):
        assert not status["lost_bytes"], "pages are called lost"
        reason = rig.entry(status, "host0").get("blocked_reason") or ""
        return donor in reason or rig.address(donor) in reason

    rig.wait_for(says_so)


def test_two_donors_swap_addresses_during_a_repair(make_rig):
    rig = make_rig(donors=4, domains=["a", "b", "b", "a"], link="400Mbit")
    rig.clean_recorder(size=64 * MiB)
    rig.restart("donor0", empty=True)
    wait_until(lambda: store.extents(rig.store("donor0")), PATIENCE, what="the repair to begin")
    for name in "host0", "donor0":  # So that neither notices the swap.
        rig.pause(name)
    rig.kill("donor1", "donor2")
    for donor, place in zip(["donor1", "donor2"], [rig.address("donor2"), rig.address("donor1")]):
        rig.configure(donor, listen=place)
        rig.revive(donor)
    rig.resume("donor0")
    wait_until(lambda: rig.report_of("donor0")["syncs_pending"] == 0, PATIENCE, what="the syncs under way to end")
    rig.resume("host0")
    assert not rig.await_two_copies()["lost_bytes"], "pages are called lost"
    rig.verify()


@pytest.mark.known_bug("rebooted-donor-at-a-swapped-address-stays-down", shows="is listed twice",
                       depends_on_timing=True)
def test_a_donor_reboots_as_it_swaps_addresses_with_another(rig):
    rig.kill("donor0", "donor1")
    rig.configure("donor0", listen=rig.address("donor1"))
    rig.configure("donor1", listen=rig.address("donor0"))
    rig.start_node("donor0", empty=True)
    rig.start_node("donor1")
    rig.outlast_grace()
    assert holds_within(5, lambda: len(rig.status()["donors"]) == len(rig.donors)), "a donor is listed twice"


def test_a_host_that_kept_one_donor_hears_the_rescuers_last(make_rig):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    # A move would otherwise pair it with donor0, and nobody could rescue that extent across the cut.
    beside, rescuer = rig.add_donor(domain="donor0"), rig.add_donor()
    rig.await_health()
    rig.cut(["host0", beside], rig.others("host0", beside))
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    rig.pause(rescuer)
    rig.heal()
    await_waiting_for(rig, rescuer)
    rig.resume(rescuer)
    rig.verify()


@pytest.mark.parametrize("met", [False, True], ids=["unmet", "met"])
def test_a_donor_that_holds_only_rescues_is_waited_for_and_not_forgotten(make_rig, met):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    if met:
        rig.add_donor()
        rig.await_health()
        rig.cli("drain", "donor2")  # A copy that the host had moved there would be reason enough to refuse.
    rig.kill("host0")
    if met:
        rig.cli("drain", "donor2", "--cancel")
    else:
        rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.kill("donor2")
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    rig.start_node("host0")
    rig.outlast_grace()
    refusal = rig.cli("forget", rig.address("donor2"), check=False)
    await_waiting_for(rig, "donor2")
    assert refusal.returncode and "--force" in refusal.stderr
    rig.start_node("donor2")
    rig.verify()


def test_lost_pages_come_back_with_a_donor_that_was_forgotten(make_rig):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    rig.kill("donor0")
    rig.restart("donor1", empty=True)
    rig.add_donor()
    rig.await_problem("SINGLE_COPY")
    rig.cli("forget", "donor0", "--force")
    give_up_unknown_donors(rig)
    rig.await_problem("PAGES_LOST")
    rig.await_two_copies()
    rig.restart("host0")
    rig.start_node("donor0")
    rig.wait_for(lambda status: status["hosts"][0].get("lost_bytes") == 0)
    rig.verify(loss=True)
    assert Kind.bus not in rig.recorders[0].events()["kind"]
