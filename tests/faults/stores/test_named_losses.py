"""A loss puts in doubt only the copies that it concerns. Every audit counts among a host's repaired bytes."""

import store
from local_cluster import MiB, wait_until
from runs import ask
from stores.test_misplaced_pages import RIGHT, check_donor0_alone, writer


def repaired(rig):
    rig.await_health()
    return rig.report_of("host0")["repaired_bytes_total"]


def test_forgetting_a_host_puts_no_other_hosts_copy_in_doubt(make_rig):
    rig = make_rig(donors=2, hosts=2, donor_mib=192)
    program = writer(rig, 0, "1 1")
    writer(rig, 1, "1 1")
    rig.kill("host1")
    before = rig.report_of("host0")["repaired_bytes_total"]
    rig.cli("forget", "host1", "--force")
    assert repaired(rig) == before
    assert ask(program, "check") == RIGHT


def test_a_damaged_page_puts_only_its_copy_in_doubt(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check")
    before = repaired(rig)
    _, page = store.slots(rig.store("donor0"), 1)[2000]
    rubbish = store.overwrite(rig.store("donor0"), [page])
    wait_until(lambda: store.is_mended(rig.store("donor0"), rubbish), what="the scrub to find it")
    assert repaired(rig) - before == 4 * MiB
    check_donor0_alone(rig, program)
