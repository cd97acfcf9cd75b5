"""Pages that were changed in a store and given valid checksums. Only their host can tell, by reading them."""

import pytest

import store
from local_cluster import wait_until
from record import PATIENCE
from runs import ask
from donors.test_ailing import copies_on, problem
from stores.test_misplaced_pages import RIGHT, revive_donor0, writer


def forge_at_donor0(rig):
    rig.kill("donor0")
    store.forge_pages(rig.store("donor0"))
    revive_donor0(rig)


@pytest.mark.known_bug("unread-forgery-counts-as-a-copy", shows="counts as a copy")
def test_copies_leave_a_donor_that_has_served_a_forged_page(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    reader = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert ask(reader, "check") == RIGHT
    rig.outlast_grace()
    assert "forged" in problem(rig.status(), "DONOR_AILING"), "a donor that has forged pages counts as a copy"
    rig.add_donor(256)
    reader.kill()
    wait_until(lambda: copies_on(rig, "donor0") == 0, PATIENCE, what="the copies to leave")
    rig.await_health()
    rig.restart("donor1", empty=True)
    assert ask(program, "check") == RIGHT


def test_a_drain_moves_its_own_pages_and_not_a_forgers(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    rig.add_donor(128, domain="donor1")
    rig.await_health()
    rig.cli("drain", "donor1")
    assert ask(program, "check") == RIGHT


def test_a_donor_that_has_served_a_forged_page_still_hands_on_its_good_ones(make_rig):
    """Both donors have some forged pages, as after a forger's drain. The host reads only donor1's."""
    rig = make_rig(donors=2, donor_mib=192)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    good = set(store.slots(rig.store("donor1"), 1))
    reader = writer(rig, 0, "1 1")
    rig.kill("donor1")
    store.forge_pages(rig.store("donor1"), but=good)
    rig.wait_for(lambda status: status["single_copy_bytes"])
    rig.revive("donor1")
    rig.await_health()
    assert ask(reader, "check") == RIGHT
    copies = copies_on(rig, "donor1")
    for _ in range(4):
        rig.add_donor(192, domain="donor1")
    wait_until(lambda: copies_on(rig, "donor1") <= copies / 2, PATIENCE, what="copies to move")
    assert ask(program, "check") == RIGHT


@pytest.mark.known_bug("unread-forgery-counts-as-a-copy", shows="counts as a copy")
def test_forged_pages_that_nobody_has_read_do_not_count(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert rig.status()["problems"] or rig.counter("pages_damaged"), "a store of forged pages counts as a copy"
