"""What a node can do that has the cluster key, and no donor's key that counts."""

import shutil

import pytest

from donors.test_ailing import problem
from local_cluster import MiB, execute, farfence, wait_until
from network.test_key_rotation import OwnKeyFiles


class OwnDonorKeys(OwnKeyFiles):
    def donor_key(self, donor):
        return self.dir / f"{donor}.own"

    def admit(self, donor):
        """Returns the key's name."""
        made = self.cli("admit", "-")
        self.donor_key(donor).write_text(made.stdout)
        return made.stderr.split()[-1]

    def command_of(self, name, **changes):
        if name in self.donors and not self.key_file(name).exists():
            self.admit(name)
        own = {"donor_key": self.donor_key(name)} if name in self.donors else {}
        return super().command_of(name, **own | changes)

    def send_to_all(self):
        for node in self.others():
            self.send_keys(node)


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(OwnDonorKeys, donors=3)


def cluster_key_alone(rig):
    return (rig.dir / "key").read_text().splitlines()[-1]


def test_strangers_with_the_cluster_key_get_no_page(own_network, make_cluster):
    rig = make_cluster(OwnKeyFiles, donors=2, donor_mib=128)
    for key in "donor.key", "admission.key":  # They would find these.
        (rig.dir / key).unlink(missing_ok=True)
    for name in "donor2", "donor3":
        rig.key_file(name).write_text(cluster_key_alone(rig))
        rig.add_donor(mib=1024)
    rig.restart("host0")  # They are among its seeds now.
    wait_until(lambda: all("listens on" in rig.logs()[name] for name in ("donor2", "donor3")))
    rig.wait_for(lambda status: rig.entry(status, "host0").get("state") == "up")
    recorder = rig.clean_recorder(size=32 * MiB)
    rig.kill("donor2", "donor3")
    rig.store("donor2").unlink()
    rig.store("donor3").unlink()
    assert [view["name"] for view in rig.report_of("host0")["donors"] if view["name"]] == ["donor0", "donor1"]
    recorder.do("work")
    rig.await_progress()
    rig.verify()


def test_a_donor_beside_the_admission_key_admits_itself(make_rig):
    rig = make_rig(donors=2)
    (rig.dir / "donor.key").unlink()
    rig.add_donor()
    rig.await_health()
    assert "admits itself" in rig.logs()["donor2"] and rig.status()["checks_donors"]
    assert len({rig.report_of("donor2")["donor_key"] for _ in range(2)}) == 1

    def refusal(**changes):
        return execute(rig.command_of("donor2", check_config=True, **changes), check=False).stderr

    assert "farfence admit" in refusal(donor_key=rig.dir / "misspelt")
    (rig.dir / "admission.key").unlink()
    farfence("keygen", "--admission", rig.dir / "admission.key")
    assert "farfence admit" in refusal()


def test_status_names_a_new_donor_until_it_is_admitted(rig):
    rig.key_file("donor3").write_text(cluster_key_alone(rig))
    rig.add_donor()
    rig.wait_for(lambda status: f"donor3 at {rig.address('donor3')}" in problem(status, "DONOR_NOT_ADMITTED"))
    assert "donor3" not in rig.members_on_disk("donor0")
    rig.admit("donor3")
    rig.send_keys("donor3")
    rig.wait_for(lambda status: status["health"] == "ok" and len(status["hosts"][0]["donors"]) == 4)


def test_a_stranger_at_a_donors_address_is_not_taken_for_it(rig):
    """If it were, its empty store would pass for the donor's after a reboot."""
    rig.clean_recorder(size=16 * MiB).do("work")
    identity = rig.report_of("donor1")["identity"]
    rig.kill("donor1")
    rig.key_file("donor1").write_text(cluster_key_alone(rig))
    stranger = rig.spawn(rig.command_of("donor1", store=rig.memory / "stranger", donor_key=rig.dir / "none"))
    rig.wait_for(lambda status: "donor1 at" in problem(status, "DONOR_NOT_ADMITTED"))
    assert rig.cli("drain", "donor1", check=False).returncode != 0
    rig.await_two_copies()
    [view] = [view for view in rig.report_of("host0")["donors"] if view["name"] == "donor1"]
    assert (view["identity"], view["state"]) == (identity, "down")
    stranger.kill()
    stranger.wait()
    rig.send_keys("donor1")
    rig.start_node("donor1")
    rig.await_health()
    rig.verify()


def test_a_revoked_donor_is_shut_out_until_it_has_a_new_key(rig):
    rig.load(size=16 * MiB)
    name = rig.report_of("donor2")["donor_key"]
    assert "donor2 (it runs with that key)" in rig.cli("trust", "--revoke", name, check=False).stderr
    assert f"{name} is revoked" in rig.cli("trust", "--revoke", name.upper(), "--force").stdout
    for node in rig.others("donor2"):
        rig.send_keys(node)
    rig.wait_for(lambda status: "donor2 at" in problem(status, "DONOR_NOT_ADMITTED")
                 and ("donor2", "down") in [(view["name"], view["state"]) for view in status["hosts"][0]["donors"]])
    rig.await_two_copies()
    rig.await_progress()

    rig.send_keys("donor2")
    refusal = execute(rig.command_of("donor2", check_config=True), check=False)
    assert refusal.returncode == 2 and f"{name} is revoked" in refusal.stderr and "farfence admit" in refusal.stderr
    rig.admit("donor2")
    rig.wait_for(lambda status: status["health"] == "ok")
    rig.verify()


def test_the_admission_key_is_replaced_with_no_restart(rig):
    rig.load(size=16 * MiB)
    old = rig.cli("trust").stdout.split()[0]
    old_key = shutil.copy(rig.donor_key("donor0"), rig.dir / "old")
    assert "only admission key" in rig.cli("trust", "--remove", old, check=False).stderr
    (rig.dir / "admission.key").unlink()
    farfence("keygen", "--admission", rig.dir / "admission.key")
    assert "is not trusted" in rig.cli("admit", "-", check=False).stderr
    rig.cli("trust", "--add")
    assert set(rig.behind()) == set(rig.others())
    rig.send_to_all()
    wait_until(lambda: not rig.behind())
    for donor in rig.donors:
        assert f"{donor} (its key was admitted by {old})" in rig.cli("trust", "--remove", old, check=False).stderr
        name = rig.admit(donor)
        wait_until(lambda: rig.report_of(donor)["donor_key"] == name)
        rig.await_progress(200)
    wait_until(lambda: rig.cli("trust", "--remove", old, check=False).returncode == 0)
    rig.send_to_all()
    rig.wait_for(lambda status: status["health"] == "ok")
    assert all(log.count("listens on") == 1 for log in rig.logs().values())
    refusal = execute(rig.command_of("donor0", check_config=True, donor_key=old_key), check=False)
    assert f"{old}, is not trusted" in refusal.stderr

    rig.restart("donor0", empty=True)
    rig.await_health()
    rig.verify()


@pytest.mark.known_bug("cluster-key-takes-the-room", shows="a stranger has room")
def test_a_stranger_with_the_cluster_key_takes_no_room(rig):
    rig.key_file("host1").write_text(cluster_key_alone(rig))
    rig.add_host(cache="16M")
    rig.await_health()
    rig.recorder(host=1, size=8 * MiB)
    assert rig.status()["committed_bytes"] == 0, "a stranger has room"
