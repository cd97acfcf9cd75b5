"""Pages that were changed in a store and given valid checksums. Only their host can tell, by reading them."""

import pytest

import store
from local_cluster import wait_until
from record import PATIENCE
from runs import ask
from test_ailing import copies_on, problem
from test_foreign_pages import RIGHT, revive_donor0, writer


def forge_at_donor0(rig):
    rig.kill("donor0")
    store.forge_pages(rig.store("donor0"))
    revive_donor0(rig)


def test_copies_leave_a_donor_that_has_served_a_forged_page(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    reader = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert ask(reader, "check") == RIGHT
    rig.wait_for(lambda status: "forged" in problem(status, "DONOR_AILING"))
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


@pytest.mark.known_bug("unread-forgery-counts-as-a-copy", shows="counts as a copy")
def test_forged_pages_that_nobody_has_read_do_not_count(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert rig.status()["problems"] or rig.counter("pages_damaged"), "a store of forged pages counts as a copy"
