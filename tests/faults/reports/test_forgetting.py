"""A command that destroys pages takes only those that the operator has named."""

import signal

import pytest

from holder import Holder
from hosts.test_identity import Machines
from hosts.test_reboots import crash
from local_cluster import wait_until
from record import PATIENCE
from reports.test_verdicts import refusal


def test_donors_that_have_just_started_have_heard_no_silence(make_rig):
    rig = make_rig(donors=2)
    Holder(rig)
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.restart(*rig.donors)
    rig.status_of_all_donors()
    rig.cli("forget", "host0", "--force")
    assert all(donor["uptime_seconds"] >= 10 for donor in rig.status_of_all_donors()["donors"])


def test_an_address_that_two_hosts_have_had_names_neither(make_rig):
    rig = make_rig(donors=2)
    Holder(rig).process.send_signal(signal.SIGSTOP)
    rig.kill("host0")
    successor = rig.add_host(cache="64M", listen=rig.address("host0"))
    wait_until(lambda: rig.node("host0").get("state") == "up", PATIENCE)
    holder = Holder(rig, host=1)
    rig.kill(successor)
    assert "several hosts" in refusal(rig, "forget", rig.address("host0"), "--force")
    rig.start_node(successor)
    holder.check()


@pytest.mark.parametrize("then", ["stops", "runs"])
def test_a_host_that_has_moved_is_not_listed_beside_itself(own_network, make_cluster, then):
    """A donor misses the move. As `host0@IDENTITY` beside a host0, it would pass for a replaced machine."""
    rig = make_cluster(Machines, donors=3)
    Holder(rig)
    identity = rig.await_up("host0")
    rig.cut(["host0"], ["donor2"])
    rig.move(f"{rig.ip('host0')}:7401", unseen_by="donor2")
    if then == "stops":
        rig.kill("host0")
    hosts = rig.status_of_all_donors()["hosts"]
    assert [host["name"] for host in hosts] == ["host0"]
    assert "no host or donor" in refusal(rig, "forget", f"host0@{identity}", "--force")


def test_only_the_boots_that_are_named_are_freed(own_network, make_cluster):
    rig = make_cluster(Machines, donors=2, hosts=2)
    listed = crash(rig, 0)
    assert refusal(rig, "free-ended-boots").endswith(f"--force --boots {listed}\n")
    later = crash(rig, 1)
    assert "nothing is freed" in refusal(rig, "free-ended-boots", "--force")
    assert "nothing is freed" in refusal(rig, "free-ended-boots", "--force", "--boots", f"{listed},host1")
    rig.cli("free-ended-boots", "--force", "--boots", listed)
    assert refusal(rig, "free-ended-boots").endswith(f"--force --boots {later}\n")


def test_a_donor_keeps_the_rescues_of_a_boot_that_it_has_never_heard(make_rig):
    rig = make_rig(donors=3)
    rig.configure("donor2", free_ended_boots=True)
    rig.restart("donor2")
    rig.await_health()
    rig.cut(["host0"], ["donor2"])
    rig.restart("host0", empty=True)
    wait_until(lambda: len(rig.node("host0").get("donors", [])) == 2, PATIENCE)
    Holder(rig)
    rig.kill("donor0")

    def takes_rescues_for_ended():
        assert "of an ended boot" not in rig.logs()["donor2"]
        return [host["ended"] for host in rig.node("donor2").get("hosts", []) if host["copies"]]

    assert wait_until(takes_rescues_for_ended, PATIENCE) == [False]


def test_a_donor_that_a_host_knows_only_by_hearsay_can_be_forgotten(make_rig):
    """The host misses the first command."""
    rig = make_rig(donors=2, donor_mib=64)
    rig.cut(["host0"], ["donor2"])
    rig.add_donor(64)
    wait_until(lambda: rig.node("host0").get("unheard_donors"), PATIENCE)
    rig.kill("donor2")
    rig.pause("host0")
    rig.cli("forget", "donor2", "--force")
    rig.resume("host0")
    rig.await_problem("DONOR_DOWN")
    rig.cli("forget", rig.address("donor2"), "--force")
    rig.wait_for(lambda status: status["health"] == "ok" and not status["hosts"][0]["unheard_donors"])


def test_a_forgotten_donor_comes_back_only_by_answering(make_rig):
    """Another donor misses the command, and then tells the host of it."""
    rig = make_rig(donors=2, donor_mib=64)
    rig.add_donor(64)
    rig.await_health()
    wait_until(lambda: "donor2" in rig.members_on_disk("donor1"), PATIENCE)
    rig.kill("donor2")
    rig.pause("donor1")
    wait_until(lambda: rig.cli("forget", "donor2", "--force", check=False).returncode == 0, PATIENCE)
    rig.resume("donor1")
    rig.cut(["donor3"], ["donor0"])  # So the host hears of it only in donor1's list.
    rig.add_donor(64)
    rig.await_health()
    host = rig.entry(rig.wait_for(lambda status: "donors" in rig.entry(status, "host0")), "host0")
    assert not host["unheard_donors"]
    rig.revive("donor2")
    rig.await_health()
