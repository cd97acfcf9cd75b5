"""A command that destroys pages takes only those that the operator has named."""

import signal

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


def test_only_the_boots_that_are_named_are_freed(own_network, make_cluster):
    rig = make_cluster(Machines, donors=2, hosts=2)
    listed = crash(rig, 0)
    assert refusal(rig, "free-ended-boots").endswith(f"--force --boots {listed}\n")
    later = crash(rig, 1)
    assert "nothing is freed" in refusal(rig, "free-ended-boots", "--force")
    assert "nothing is freed" in refusal(rig, "free-ended-boots", "--force", "--boots", f"{listed},host1")
    rig.cli("free-ended-boots", "--force", "--boots", listed)
    assert refusal(rig, "free-ended-boots").endswith(f"--force --boots {later}\n")
