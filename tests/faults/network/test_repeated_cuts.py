"""Each cut gives an extent further copies, until its record has no place for the first ones."""

from actors import FLUSH, Actor
from donors.test_ailing import rules
from local_cluster import wait_until
from record import PATIENCE


def test_a_read_finds_its_page_in_a_copy_that_made_way_for_others(make_rig):
    rig = make_rig(donors=9, donor_mib=64)  # Enough for a process to be kept on two.
    job = Actor(rig, "job", "fill 4", FLUSH, "read", limit="1M", attach="at-once")

    def donors_with(test):
        return {view["name"] for view in rig.report_of("host0")["donors"] if test(view)}

    def write_around_all_holders():
        holders = wait_until(lambda: donors_with(lambda view: view["copies"] and view["state"] == "up"), PATIENCE,
                             what="status to name the holders")
        job.do("write-page 0")
        rig.cut(holders, rig.hosts)
        job.do("write-page 0", FLUSH)
        return holders

    def heal_all_but(donors):
        with rules("output", *(f"ip saddr {rig.ip(donor)} drop" for donor in rig.donors)):
            rig.heal()
            rig.cut(rig.donors, rig.donors)
            if donors:
                rig.cut(donors, rig.hosts)
        wait_until(lambda: donors_with(lambda view: view["state"] != "up") <= donors, PATIENCE, what="their return")

    rig.cut(rig.donors, rig.donors)  # So no repair brings the pages to the new copies.
    first = write_around_all_holders()
    write_around_all_holders()
    heal_all_but(first)
    heal_all_but(set())
    assert job.ask("read") == 0
    rig.heal()
