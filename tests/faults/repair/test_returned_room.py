"""Donors get back the room of whatever has ended, and of nothing else."""

from hosts.test_reboots import command_to_free_boots
from local_cluster import MiB


def await_committed(rig, committed):
    rig.wait_for(lambda status: status["committed_bytes"] == committed)


def test_a_killed_process_and_its_children(rig):
    rig.recorder("bystander")
    doomed = rig.recorder(plain=True, roles="waf").do("work")
    doomed.await_progress()
    doomed.kill()
    await_committed(rig, 64 * MiB)
    rig.verify()


def test_a_process_that_dies_while_its_daemon_or_a_donor_is_away(rig):
    rig.recorder("bystander")
    first, second = rig.recorder(), rig.recorder()
    rig.kill("host0")
    first.kill()
    rig.start_node("host0")
    rig.await_health()
    rig.kill("donor0")
    second.kill()
    rig.await_problem("DONOR_DOWN")
    rig.start_node("donor0")
    rig.await_health()
    await_committed(rig, 64 * MiB)
    rig.verify()


def test_a_host_keeps_its_extents_until_it_has_rebooted_and_an_operator_frees_them(make_rig):
    rig = make_rig(donors=3, hosts=2)
    rig.recorder("bystander", host=1)
    doomed = rig.recorder(host=0)
    rig.kill("host0")
    doomed.kill()
    rig.restart(*rig.donors)
    rig.outlast_grace()
    assert rig.status()["committed_bytes"] == 128 * MiB
    rig.start_node("host0", empty=True)
    assert rig.await_problem("ENDED_BOOTS")["ended_boot_bytes"] == 32 * MiB
    rig.cli(*command_to_free_boots(rig))
    await_committed(rig, 64 * MiB)
    rig.recorder(host=0)
    rig.verify()
