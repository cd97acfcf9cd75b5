"""The cluster key changes while programs run. The operator's file is `key`, and each node has a copy."""

import shutil

import pytest

from donors.test_ailing import problem
from local_cluster import MiB, wait_until
from rig import Rig


class OwnKeyFiles(Rig):
    def key_file(self, node):
        return self.dir / f"{node}.key"

    def send_keys(self, node):
        shutil.copy(self.dir / "key", self.key_file(node))

    def command_of(self, name, **changes):
        if not self.key_file(name).exists():
            self.send_keys(name)
        return super().command_of(name, key_file=self.key_file(name), **changes)

    def keys(self, *words):
        """Their names, after that step."""
        return [line.split()[0] for line in self.cli("key", *words).stdout.splitlines()]

    def behind(self):
        what = problem(self.status(), "KEYS_DIFFER")
        return [node for node in self.others() if f"{node} (" in what]


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(OwnKeyFiles, donors=3)


def send_to_each(rig, nodes):
    for done, node in enumerate(nodes):
        wait_until(lambda: set(rig.behind()) == set(nodes[done:]), what=f"status to name {nodes[done:]}")
        rig.send_keys(node)
        rig.await_progress(200)
    rig.wait_for(lambda status: status["health"] == "ok")


def test_a_whole_rotation_stops_no_program_and_shuts_the_old_key_out(rig):
    rig.clean_recorder("reader", roles="r", size=16 * MiB).do("work")
    rig.load(size=16 * MiB)
    old_file = shutil.copy(rig.dir / "key", rig.dir / "old.key")
    old, new = rig.keys("--add")
    send_to_each(rig, ["host0", *rig.donors])
    assert rig.keys("--prefer", new) == [new, old]
    send_to_each(rig, [*rig.donors, "host0"])
    assert rig.keys("--remove", old) == [new]
    send_to_each(rig, ["donor0", "host0", "donor1", "donor2"])
    assert all(log.count("listens on") == 1 for log in rig.logs().values())
    assert rig.cli("status", "--key-file", old_file).stdout.count("different cluster key") >= 3

    # The reader's pages were all stored under the old key.
    rig.restart(*rig.others())
    rig.await_progress()
    rig.verify()


def test_a_step_waits_for_the_last_to_reach_every_node(rig):
    [old] = rig.keys()
    (rig.dir / "key").chmod(0o640)
    assert "only key" in rig.cli("key", "--remove", old, check=False).stderr
    _, new = rig.keys("--add")
    assert "two keys already" in rig.cli("key", "--add", check=False).stderr
    assert "no key of that name" in rig.cli("key", "--prefer", "0", check=False).stderr
    for node in rig.others("donor1"):
        rig.send_keys(node)
    for step in ["--prefer", new], ["--remove", old]:
        refusal = rig.cli("key", *step, check=False)
        assert refusal.returncode == 1 and f"key {new} has not reached donor1" in refusal.stderr
    assert rig.keys() == [old, new]
    assert rig.keys("--prefer", new, "--force") == [new, old]
    assert (rig.dir / "key").stat().st_mode & 0o777 == 0o640


def test_a_node_follows_its_key_file_unasked_and_keeps_its_keys_if_that_breaks(rig):
    rig._stop_sampling()  # A status would make it read the file.
    rig.recorder(size=16 * MiB).do("work")
    rig.key_file("donor0").write_text("0123\n")
    rig.key_file("host0").unlink()
    for node in "donor0", "host0":
        wait_until(lambda: "the cluster keys stay as they were" in rig.logs()[node])
    rig.await_progress()
    what = problem(rig.status(), "KEYS_DIFFER")
    assert "donor0.key is not a key file" in what and "cannot read the key file" in what

    old, new = rig.keys("--add")
    for node in rig.others():
        rig.send_keys(node)
    wait_until(lambda: all(f"keys are now {old} and {new}" in log for log in rig.logs().values()))
    assert rig.behind() == []
    rig.verify()
