"""A fleet that takes any donor begins to check them, by the changelog's steps, while its programs run."""

import pytest

from local_cluster import BUILD, MiB, execute, farfence, wait_until
from network.test_admitted_donors import OwnDonorKeys
from runs import shell
from upgrades.test_rolling_upgrade import Machines


class Unchecked(OwnDonorKeys):
    """Donors start with no key, and look for one beside their cluster key."""

    def key_file(self, node):
        (self.dir / node).mkdir(exist_ok=True)
        return self.dir / node / "cluster.key"

    def donor_key(self, donor):
        return self.dir / donor / "donor.key"

    def command_of(self, name, **changes):
        return super(OwnDonorKeys, self).command_of(name, **changes)


class Fleet(Machines, Unchecked):
    pass


def test_node_by_node_with_no_stop(own_network, make_cluster):
    admit_node_by_node(make_cluster, BUILD)


@pytest.mark.parametrize("earlier", ["0.6.1"], indirect=True)
def test_node_by_node_from_a_release_that_admits_no_donors(own_network, make_cluster, earlier):
    admit_node_by_node(make_cluster, earlier)


def admit_node_by_node(make_cluster, old):
    rig = make_cluster(Fleet, first=old, takes_any_donor=True, donors=3)
    rig.clean_recorder("reader", roles="r", size=8 * MiB).do("work")
    rig.recorder("writer", size=8 * MiB).do("work")
    assert "can act as a donor" in rig.cli("status").stdout
    farfence("keygen", "--admission", rig.dir / "admission.key")
    for node in rig.others():
        if old != BUILD:
            assert f"{node} (it has yet to be upgraded)" in rig.cli("trust", "--add", check=False).stderr
        rig.change(node, BUILD)
    for donor in rig.donors:
        wait_until(lambda: f"{donor} (it has no donor's key)" in rig.cli("trust", "--add", check=False).stderr)
        rig.admit(donor)
        rig.await_progress(200)
    old_file = (rig.dir / "key").read_text()
    wait_until(lambda: rig.cli("trust", "--add", check=False).returncode == 0)
    for node in "donor0", "host0", "donor1", "donor2":
        assert node in rig.behind()
        rig.send_keys(node)
        wait_until(lambda: node not in rig.behind())
        rig.await_progress(200)
    assert rig.wait_for(lambda status: status["health"] == "ok")["checks_donors"]
    assert all(log.count("listens on") == 2 for log in rig.logs().values())

    rig.key_file("host0").write_text(old_file)
    wait_until(lambda: "would let any donor in" in rig.logs()["host0"])
    assert "trusting" in rig.report_of("host0")["trust"]
    if old != BUILD:
        asked = execute([old / "bin/farfence", "status", *rig._fleet_flags(), "--key-file", rig.key_file("host0")],
                        check=False)
        assert "upgrade this node" in asked.stdout
    rig.verify()


def test_what_a_host_said_before_lets_no_stranger_pass_for_its_next_boot(own_network, make_cluster):
    replay_what_a_host_said(make_cluster, is_restarted=True)


@pytest.mark.known_bug("skipped-restart-after-trust", shows="the stranger passed for it")
def test_nor_does_it_if_the_host_is_not_restarted(own_network, make_cluster):
    replay_what_a_host_said(make_cluster, is_restarted=False)


def replay_what_a_host_said(make_cluster, is_restarted):
    """Each heartbeat has the home that is in its host's state. A donor notes it when the host joins."""
    def home_in_state(host):
        state = open(rig.memory / f"{host}.state/host", "r+b")
        state.seek(1040)
        return state

    def once_the_stranger_was_heard_last():
        first, stranger = sorted(rig.report_of("donor0")["hosts"], key=lambda host: host["name"])
        return stranger["seconds_since_heard"] < first["seconds_since_heard"] and first

    def passes_with(home):
        with home_in_state("host1") as state:
            state.write(home)
        rig.await_heartbeat("host1", "donor0")
        rig.restart("donor0", empty=True)
        rig.await_health()
        rig.pause("host0")
        seen = wait_until(once_the_stranger_was_heard_last)
        rig.resume("host0")
        return seen["ended"]

    rig = make_cluster(Fleet, first=BUILD, takes_any_donor=True, donors=3, hosts=2)
    shell(rig, "living", attach="at-once")
    with home_in_state("host0") as state:
        overheard = state.read(8)
    farfence("keygen", "--admission", rig.dir / "admission.key")
    rig.cli("trust", "--add", "--force")
    for donor in rig.donors:
        rig.admit(donor)
    rig.send_to_all()
    if is_restarted:
        rig.change("host0", BUILD)
    else:
        rig.wait_for(lambda status: status["checks_donors"] and not rig.behind())
    assert not passes_with(overheard), "the stranger passed for it"
    with home_in_state("host0") as state:
        assert passes_with(state.read(8))
