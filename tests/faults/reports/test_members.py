"""Nodes keep the fleet's members on disk, so that a reboot hides none and brings back none that was forgotten."""

import json

import pytest

from fleets import holds_within
from local_cluster import execute, wait_until
from record import PATIENCE
from repair.test_rescue import OneSeed
from reports.test_unseen_nodes import problem


def states(rig):
    status = rig.status()
    return {node["name"]: node["state"] for node in status["hosts"] + status["donors"]}


@pytest.mark.parametrize("node", ["host1", "donor2"])
def test_a_dead_member_outlasts_every_reboot_until_it_is_forgotten(own_network, make_cluster, node):
    """The seed is away when it is forgotten, so it comes back with a stale file."""
    rig = make_cluster(OneSeed, donors=3, hosts=2, donor_mib=64)
    rig.await_members()
    rig.kill(node)
    others = rig.others(node)
    rig.restart(*others, empty=True)
    wait_until(lambda: states(rig) == {node: "down", **dict.fromkeys(others, "up")})

    rig.kill("donor0")
    rig.cli("forget", "--seeds", rig.address("donor1"), node, "--force")
    wait_until(lambda: node not in rig.members_on_disk("donor1"))
    rig.restart("donor1", empty=True)
    rig.start_node("donor0", empty=True)
    wait_until(lambda: states(rig) == dict.fromkeys(others, "up"))
    assert node in rig.members_on_disk("donor0")

    rig.start_node(node, empty=True)
    wait_until(lambda: node in rig.members_on_disk("donor1"))
    rig.kill(node)
    assert states(rig)[node] == "down"


def test_a_rebooted_host_finds_the_donors_without_a_seed(own_network, make_cluster):
    rig = make_cluster(OneSeed, donors=3, donor_mib=128)
    rig.await_members()
    rig.kill("donor0")
    rig.restart("host0", empty=True)
    wait_until(lambda: rig.logs()["host0"].count("donor donor2 is up") >= 2)


def test_a_donor_serves_on_a_full_disk_and_saves_the_members_once_it_can(make_rig):
    rig = make_rig(donors=2, donor_mib=64)
    rig.await_members()
    disk = rig.dir / "donor0.identity"
    rig.kill("donor0")
    execute(["mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", disk])
    try:
        (disk / "filler").write_text("full")
        rig.start_node("donor0")
        status = rig.await_problem("MEMBERS_UNSAVED")
        assert "No space left" in problem(status, "MEMBERS_UNSAVED") and rig.entry(status, "donor0")["state"] == "up"
        (disk / "filler").unlink()
        rig.await_members()
        rig.wait_for(lambda status: status["health"] == "ok")
    finally:
        execute(["umount", "--lazy", disk])


def test_a_donor_on_a_read_only_disk_still_remembers(own_network, make_cluster):
    rig = make_cluster(OneSeed, donors=2, donor_mib=64)
    rig.await_members()
    rig.kill("host0", "donor1")
    rig.wrap("donor0", ["unshare", "--mount", "sh", "-c", 'mount --bind --read-only "$0" "$0" && exec "$@"',
                        rig.dir / "donor0.identity"])
    rig.restart("donor0", empty=True)
    wait_until(lambda: states(rig) == {"donor0": "up", "donor1": "down", "host0": "down"})
    assert rig.status()["single_copy_bytes"] is None


@pytest.mark.parametrize("spoil, warning", [
    pytest.param(lambda text: text[:len(text) // 2], "cannot be read", id="cut short"),
    pytest.param(lambda text: json.dumps({**json.loads(text), "cluster_keys": ["0"]}), "another cluster key",
                 id="another fleet's")])
def test_a_file_that_is_not_the_fleets_is_ignored(own_network, make_cluster, spoil, warning):
    rig = make_cluster(OneSeed, donors=2, donor_mib=64)
    rig.await_members()
    rig.kill("host0", "donor0", "donor1")
    [file] = (rig.dir / "donor0.identity").glob("members*.json")
    file.write_text(spoil(file.read_text()))
    rig.start_node("donor0", empty=True)
    wait_until(lambda: states(rig) == {"donor0": "up"} and warning in rig.logs()["donor0"])


@pytest.mark.known_bug("forgotten-donor-returns-unseen", shows="it keeps room for donor2")
def test_a_host_daemon_that_starts_later_keeps_no_room_for_a_forgotten_donor(make_rig):
    """Another donor misses the command."""
    rig = make_rig(donors=2, donor_mib=64)
    rig.add_donor(64)
    rig.await_members()
    rig.kill(rig.donors.pop())  # So it is no seed either.
    rig.pause("donor1")
    wait_until(lambda: rig.cli("forget", "donor2", "--force", check=False).returncode == 0, PATIENCE)
    wait_until(lambda: "donor2" not in rig.members_on_disk("host0"))
    rig.resume("donor1")
    rig.restart("host0")
    rig.await_health()
    assert not holds_within(10, lambda: rig.node("host0").get("unheard_donors")), "it keeps room for donor2"
