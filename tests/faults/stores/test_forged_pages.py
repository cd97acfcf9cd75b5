"""Pages that were changed in a store and given valid checksums. Only their host can tell, by reading them."""

import store
from local_cluster import MiB, wait_until
from record import PATIENCE
from runs import ask
from donors.test_ailing import copies_on, slowed
from stores.test_misplaced_pages import RIGHT, check_donor0_alone, revive_donor0, writer


def forge_at_donor0(rig, every=1):
    rig.kill("donor0")
    path = rig.store("donor0")
    store.forge_pages(path, but=set(store.slots(path, 1)) - set(store.slots(path, every)))
    revive_donor0(rig)


def test_one_forged_page_has_all_its_donors_copies_read_back_and_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    reader = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert ask(reader, "check") == RIGHT
    wait_until(lambda: "donor donor0 has a forged page" in rig.logs()["host0"], what="the host to name the forger")
    check_donor0_alone(rig, program)


def test_a_forged_page_that_cannot_be_mended_keeps_its_copy_from_counting(make_rig):
    """Its successor on donor1 is filled from it, so no copy has the page."""
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    rig.restart("donor1", empty=True)
    print("check", file=program.stdin, flush=True)
    rig.await_problem("HOST_BLOCKED")
    rig.outlast_grace()
    assert rig.status()["single_copy_bytes"] >= 20 * MiB


def test_a_donor_that_returns_keeps_its_copies_until_the_ones_filled_from_a_forger_are_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    rig.kill("donor1")
    rig.outlast_grace()
    rig.add_donor(128, domain="donor1")
    wait_until(lambda: copies_on(rig, "donor1") == 0, PATIENCE, what="repair from the forger")
    rig.revive("donor1")
    rig.wait_for(lambda status: status["committed_bytes"] == 2 * rig.entry(status, "host0")["committed_bytes"]
                 and rig.entry(status, "donor1")["state"] == "up")
    assert ask(program, "check") == RIGHT


def test_a_slow_donor_beside_a_forger_keeps_its_copies_until_their_successors_are_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig, every=128)
    with slowed(f"ip saddr {rig.ip('donor1')}"):
        rig.await_problem("DONOR_AILING")
        rig.add_donor(128, domain="donor1")
        wait_until(lambda: copies_on(rig, "donor1") == 0, PATIENCE, what="copies to leave the slow donor")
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
