"""No start of a host daemon frees or takes over a living program's pages, whatever it was copied from."""

import os
import shutil
import signal
import time
import uuid
from pathlib import Path

import pytest

from local_cluster import MiB, execute, wait_until
from rig import Rig
from runs import ask, start_host
from stores.test_misplaced_pages import RIGHT, writer

MACHINE_ID, KERNEL_BOOT = "/etc/machine-id", "/proc/sys/kernel/random/boot_id"
PRODUCT_UUID = "/sys/class/dmi/id/product_uuid"


class Machines(Rig):
    """Can start a host daemon under other commands, and from a copy of another's disk."""

    _wrapper = ()

    def spawn(self, argv, *words, **how):
        return super().spawn([*self._wrapper, *argv], *words, **how)

    def start_under(self, wrapper, name, **how):
        self._wrapper = wrapper
        self.start_node(name, **how)
        self._wrapper = ()

    def with_new(self, *paths):
        """A wrapper under which each of these files holds a new id."""
        mounts = ""
        for path in paths:
            stand_in = self.dir / uuid.uuid4().hex
            stand_in.write_text(stand_in.name)
            if path == PRODUCT_UUID:  # Not every machine has one.
                mounts += f"mount -t tmpfs none /sys/class && install -D /dev/null {path} && "
            mounts += f"mount --bind {stand_in} {path} && "
        return ["unshare", "--mount", "sh", "-c", mounts + 'exec "$@"', "sh"]

    def disk(self, host):
        return self._options[host]["identity_dir"]

    def state(self, host):
        return self._options[host]["state_dir"]

    def image_of(self, host, only="*"):
        image = self.dir / uuid.uuid4().hex
        image.mkdir()
        for file in self.disk(host).glob(only):
            if file.suffix != ".new":  # A draft, which the daemon may rename before it is copied.
                shutil.copy(file, image)
        return image

    def refusal(self, host):
        """Of a daemon that was just started."""
        wait_until(lambda: self._daemons[host].poll() is not None or self.node(host).get("state") == "up")
        assert self._daemons[host].poll() == 1, "the daemon started"
        self.await_exit(host)
        return self.logs()[host].splitlines()[-1]

    def await_up(self, host):
        self.wait_for(lambda status: self.entry(status, host).get("state") == "up")
        return self.report_of(host)["identity"]

    def await_committed(self, committed):
        self.wait_for(lambda status: status["committed_bytes"] == committed)

    def problem(self, code):
        return str([problem for problem in self.await_problem(code)["problems"] if problem["code"] == code])

    def move(self, listen, unseen_by=None):
        """Restarts host0 in order at that address, and waits until the running donors know."""
        self.kill("host0", signal_number=signal.SIGTERM)
        assert start_host(self, listen=listen) is None
        wait_until(lambda: all(listen in str(self.node(donor).get("hosts"))
                               for donor in self.donors if donor in self.alive() and donor != unseen_by))


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(Machines, donors=3)


def test_a_state_is_for_one_daemon_and_one_identity(rig):
    second = rig.add_host(cache="16M")
    rig.await_up(second)
    rig.kill(second)
    rig.load()
    own_disk = rig.disk(second)
    rig.configure(second, state_dir=rig.state("host0"), identity_dir=rig.image_of("host0"))
    rig.start_node(second)
    assert "another host daemon is using" in rig.refusal(second)
    rig.kill("host0")
    rig.configure(second, identity_dir=own_disk)
    rig.start_node(second)
    assert "give each host its own state-dir" in rig.refusal(second)
    rig.start_node("host0")
    rig.verify()


@pytest.mark.parametrize("disk_too", [False, True], ids=["alone", "and identity-dir is moved"])
def test_state_dir_changes_only_once_its_programs_have_ended(rig, disk_too):
    recorder, original = rig.recorder(), rig.state("host0")
    rig.kill("host0")
    if disk_too:
        rig.configure("host0", identity_dir=rig.image_of("host0"))
    rig.configure("host0", state_dir=rig.memory / "roomier")
    rig.start_node("host0")
    assert f"set state-dir back to {original}" in rig.refusal("host0")

    rig.configure("host0", state_dir=original)
    rig.start_node("host0")
    recorder.do("sweep")
    rig.kill("host0")
    recorder.kill()
    rig.configure("host0", state_dir=rig.memory / "roomier")
    rig.start_node("host0")
    rig.await_problem("ENDED_BOOTS")
    rig.recorder()
    rig.verify()


def test_a_state_from_before_a_reboot_is_refused(rig):
    """Strangers would have its programs' pids, and the same inodes for their pidfds."""
    rig.recorder()
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.start_under(rig.with_new(KERNEL_BOOT), "host0")
    assert "before a reboot" in rig.refusal("host0")
    rig.start_node("host0")
    rig.verify()


@pytest.mark.parametrize("place, has_a_program", [
    ("machine", False), ("container", False), ("container at its address", False), ("mount namespace", False),
    ("mount namespace", True)])
def test_a_hosts_backup_is_refused_in_another(rig, place, has_a_program):
    if has_a_program:
        rig.clean_recorder("earlier")
    rig.kill("host0", signal_number=signal.SIGTERM)
    disk, state = rig.image_of("host0"), shutil.copytree(rig.state("host0"), rig.memory / "backup")
    assert start_host(rig) is None
    rig.recorder()
    twin = rig.add_host(cache="16M")
    rig.kill(twin)
    rig.configure(twin, identity_dir=disk, state_dir=state, listen=rig.address("host0" if "address" in place else twin))
    own_pids = [] if place == "mount namespace" else ["--pid", "--fork", "--kill-child", "--mount-proc"]
    apart = ["unshare", "--mount", *own_pids, "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', rig.state("host0")]
    rig.start_under(apart + (rig.with_new(KERNEL_BOOT) if place == "machine" else []), twin)
    assert "remove that directory" in rig.refusal(twin)
    rig.verify()


def test_an_idle_hosts_backup_in_a_container_frees_nothing_while_the_daemon_is_away(rig):
    rig.kill("host0", signal_number=signal.SIGTERM)
    disk, state = rig.image_of("host0"), shutil.copytree(rig.state("host0"), rig.memory / "backup")
    assert start_host(rig) is None
    rig.await_health()
    program = writer(rig, 0, "1 1")
    twin = rig.add_host(cache="16M")
    rig.kill(twin)
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.configure(twin, identity_dir=disk, state_dir=state, listen=rig.address("host0"))
    rig.start_under(["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
                     'mount -t tmpfs none "$0" && exec "$@"', rig.state("host0")], twin)
    wait_until(lambda: f"listens on {rig.address('host0')}" in rig.logs()[twin])
    wait_until(lambda: rig.logs()[twin].count("is up") >= len(rig.donors))
    time.sleep(3)  # It looks for strays as soon as donors answer.
    rig.kill(twin)
    wait_until(lambda: start_host(rig) is None)
    assert ask(program, "check") == RIGHT


def test_an_operators_file_is_no_program_of_another_pid_namespace(rig):
    contained = ["unshare", "--pid", "--fork", "--mount-proc"]
    rig.kill("host0")
    (rig.state("host0") / "partition-7.bak").touch()
    execute([*contained, *rig.command_of("host0"), "--check-config"])


def test_a_state_may_be_moved_but_not_copied(rig):
    rig.load()
    original, copy = rig.state("host0"), rig.memory / "copy"
    rig.kill("host0")
    copy.mkdir()
    shutil.copy(original / "host", copy)
    rig.configure("host0", state_dir=copy)
    rig.start_node("host0")
    assert "is a copy of" in rig.refusal("host0")

    rig.configure("host0", state_dir=original.rename(rig.memory / "moved"))
    rig.start_node("host0")
    rig.await_progress()
    rig.verify()


def test_a_state_leaves_its_file_system_after_an_orderly_stop(rig):
    rig.load()
    rig.kill("host0", signal_number=signal.SIGTERM)
    execute(["cp", "--archive", "--sparse=always", rig.state("host0"), rig.memory / "moved"])
    shutil.rmtree(rig.state("host0"))
    rig.configure("host0", state_dir=rig.memory / "moved")
    rig.start_node("host0")
    rig.await_progress()
    rig.verify()


def test_a_host_with_a_new_address_and_state_can_go_back(rig):
    rig.recorder()
    original, identity = rig.state("host0"), rig.await_up("host0")
    rig.kill("host0")
    rig.configure("host0", state_dir=rig.memory / "roomier", listen="127.0.2.9:7400")
    rig.start_node("host0")
    rig.wait_for(lambda status: {host["state"] for host in status["hosts"]} == {"up", "down"})
    rig.kill("host0")
    rig.configure("host0", state_dir=original, listen=rig.address("host0"))
    rig.start_node("host0")
    assert rig.await_up("host0") == identity
    rig.verify()


@pytest.mark.parametrize("has_state", [True, False], ids=["with its state", "with an empty one"])
def test_a_start_from_which_the_programs_cannot_be_seen(rig, has_state):
    rig.recorder()
    original = rig.state("host0")
    rig.kill("host0")
    rig.configure("host0", state_dir=original if has_state else rig.memory / "contained")
    rig.start_under(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"], "host0")
    if has_state:
        assert "another pid namespace" in rig.refusal("host0")
    else:
        rig.wait_for(lambda status: {host["state"] for host in status["hosts"]} == {"up", "down"})
        wrapper = rig.supervisor("host0")
        os.kill(int(Path(f"/proc/{wrapper}/task/{wrapper}/children").read_text()), signal.SIGTERM)
        rig.await_exit("host0")
    rig.configure("host0", state_dir=original)
    rig.start_node("host0")
    rig.verify()


@pytest.mark.parametrize("away", [False, True], ids=["beside the first", "while its daemon is away"])
def test_clones_of_a_disk_are_hosts_of_their_own(rig, away):
    """They start together, and have the first one's machine id."""
    rig.recorder()
    if away:
        rig.kill("host0")
    clones = [rig.add_host(cache="16M", identity_dir=rig.image_of("host0")) for _ in range(2)]
    for number, clone in enumerate(clones, 1):
        rig.await_up(clone)
        rig.recorder(host=number, size=8 * MiB)
    if away:
        rig.start_node("host0")
    rig.restart(*clones)
    assert len({rig.await_up(host) for host in rig.hosts}) == 3
    rig.verify()


@pytest.mark.parametrize("other_id", [MACHINE_ID, PRODUCT_UUID], ids=["machine id", "product UUID"])
def test_another_machine_at_the_same_address_frees_nothing(rig, other_id):
    rig.recorder()
    disk, state = rig.disk("host0"), rig.state("host0")
    rig.kill("host0")
    rig.configure("host0", identity_dir=rig.image_of("host0"), state_dir=rig.memory / "elsewhere")
    rig.start_under(rig.with_new(other_id, KERNEL_BOOT), "host0")
    rig.wait_for(lambda status: {host["state"] for host in status["hosts"]} == {"up", "down"})
    rig.kill("host0")
    rig.configure("host0", identity_dir=disk, state_dir=state)
    rig.start_node("host0")
    rig.verify()


def test_a_machine_that_was_given_only_the_key_is_a_host_of_its_own(rig):
    rig.recorder(size=64 * MiB)
    rig.kill("host0")
    rig.restart(*rig.donors)
    clone = rig.add_host(cache="16M")
    rig.kill(clone)
    rig.configure(clone, identity_dir=rig.image_of("host0", only="identity.key"), state_dir=rig.memory / "cloned")
    rig.start_under(rig.with_new(KERNEL_BOOT), clone)
    rig.await_up(clone)
    rig.recorder(host=1)
    assert "host0" in rig.problem("HOST_DOWN") and rig.status()["ended_boot_bytes"] == 0
    rig.cut(["host0"], ["donor0"])
    rig.start_node("host0")
    rig.restart("donor0", empty=True)
    wait_until(lambda: rig.address(clone) in str(rig.node("donor0").get("hosts")))
    rig.heal()
    wait_until(lambda: rig.address("host0") in str(rig.node("donor0").get("hosts")), what="donor0 to let host0 in")
    rig.await_two_copies()
    rig.kill("donor1")
    rig.recorder()
    rig.verify()


@pytest.mark.parametrize("address", ["old", "new"])
def test_a_machine_boots_from_a_backup_that_is_older_than_its_move(rig, address):
    """It looks just like a clone, so its last boot is not taken for ended."""
    backup, identity = rig.image_of("host0"), rig.await_up("host0")
    doomed = rig.recorder(size=64 * MiB)
    rig.move("127.0.2.9:7400")
    rig.kill("host0")
    doomed.kill()
    rig.configure("host0", identity_dir=backup, **({"listen": rig.address("host0")} if address == "old" else {}))
    rig.start_under(rig.with_new(KERNEL_BOOT), "host0", empty=True)
    rig.wait_for(lambda status: any(host["state"] == "up" and host["identity"] != identity for host in status["hosts"]))
    rig.recorder().do("sweep")
    assert f"host0@{identity}" in rig.problem("HOST_DOWN")


@pytest.mark.parametrize("starts, only", [(1, "*"), (3, "*"), (3, "identity.key")])
def test_a_machine_boots_from_a_backup(rig, starts, only):
    backup = rig.image_of("host0", only)
    for _ in range(starts):
        rig.restart("host0", empty=True)
        rig.await_health()
    doomed, identity = rig.recorder(), rig.await_up("host0")
    rig.kill("host0")
    doomed.kill()
    rig.configure("host0", identity_dir=backup)
    rig.start_under(rig.with_new(KERNEL_BOOT), "host0", empty=True)
    assert f"host0@{identity}" in rig.problem("ENDED_BOOTS")
    rig.recorder()
    assert len(rig.status()["hosts"]) == 1
    rig.verify()


def test_a_machine_that_was_taken_for_rebooted_wakes_beside_its_successor(rig):
    """Port 0 lets two daemons run with the same setting."""
    first = rig.add_host(cache="16M", listen="127.0.2.9:0")
    wait_until(lambda: rig.logs()[first].count("is up") == 3 and "listens on" in rig.logs()[first])
    rig.recorder(host=1)
    rig.pause(first)
    rig.wrap("host2", rig.with_new(KERNEL_BOOT))
    second = rig.add_host(cache="16M", listen="127.0.2.9:0", identity_dir=rig.image_of(first))
    wait_until(lambda: rig.logs()[second].count("is up") == 3 and "listens on" in rig.logs()[second])
    rig.recorder(host=2, size=64 * MiB)
    rig.await_problem("ENDED_BOOTS")
    rig.resume(first)
    rig.verify()


def test_after_a_crash_donors_wait_before_they_take_a_daemon_at_another_address(rig):
    """It might be a clone of the running machine."""
    rig.recorder()
    rig.kill("host0")
    assert start_host(rig, listen="127.0.2.9:7400") is None
    assert "127.0.2.9" in rig.problem("HOST_REFUSED")
    wait_until(lambda: all("127.0.2.9" in str(rig.node(donor).get("hosts")) for donor in rig.donors))
    rig.verify()


def test_they_do_not_after_an_orderly_stop_that_comes_before_their_first_answer(own_network, make_cluster):
    rig = make_cluster(Machines, donors=2, latency="2ms")
    for number in range(8):
        rig.restart("host0", empty=True)
        while rig.logs()["host0"].count("listens on") < 2 * number + 2:  # Without a pause, since the answers are quick.
            rig.pid("host0")
        rig.move(f"{rig.ip('host0')}:{7401 + number}")
        assert "refuses this host" not in rig.logs()["host0"]


@pytest.mark.parametrize("steps", [["reboot", "move"], ["move", "reboot"]], ids=" ".join)
def test_running_donors_miss_a_hosts_move_or_reboot(rig, steps):
    """They have heard the first daemon a moment ago, and never the second, so the third passes for another host."""
    doomed, identity = rig.recorder(), rig.await_up("host0")
    rig.kill("host0")
    doomed.kill()
    rig.cut(["host0"], rig.donors)
    for step in steps:
        if step == "move":
            rig.configure("host0", listen=f"{rig.ip('host0')}:7401")
        else:
            shutil.rmtree(rig.state("host0"))
        if step == steps[-1]:
            rig.heal()
        assert start_host(rig) is None
        if step != steps[-1]:
            rig.kill("host0")
    rig.recorder()
    assert "refuses this host" not in rig.logs()["host0"]
    rig.cli("forget", "--force", f"host0@{identity}")
    rig.verify()


@pytest.mark.parametrize("steps, problem", [("move reboot", "ENDED_BOOTS"), ("reboot move", "HOST_DOWN"),
                                            ("move reboot reboot move reboot", "ENDED_BOOTS")])
def test_a_donor_misses_a_hosts_moves_and_reboots(rig, steps, problem):
    doomed, identity = rig.recorder(size=64 * MiB), rig.await_up("host0")
    assert rig.report_of("donor2")["committed_bytes"] > 0
    rig.kill("donor2")
    for number, step in enumerate(steps.split()):
        if step == "move":
            listen = f"{rig.ip('host0')}:{7401 + number}"
            rig.move(listen)
        else:
            rig.kill("host0")
            doomed.kill()
            shutil.rmtree(rig.state("host0"))
            assert start_host(rig) is None
            # A boot that donors have not heard tells them nothing of the last one's end.
            rig.wait_for(lambda status: [view["state"] for host in status["hosts"]
                                         for view in host.get("donors", [])].count("up") == 2)
    rig.start_node("donor2")
    wait_until(lambda: listen in str(rig.node("donor2").get("hosts")), what="donor2 to let host0 in")
    assert f"host0@{identity}" in rig.problem(problem)
    rig.recorder()
    assert "refuses this host" not in rig.logs()["host0"]
    rig.cli("forget", "--force", f"host0@{identity}")
    rig.verify()


def test_a_clone_at_the_address_that_a_host_has_left_frees_nothing(rig):
    rig.recorder(size=64 * MiB)
    image = rig.image_of("host0")
    rig.move("127.0.2.9:7400")
    assert "refuses this host" not in rig.logs()["host0"]
    rig.kill("host0")
    rig.restart(*rig.donors)
    clone = rig.add_host(cache="16M")
    rig.kill(clone)
    rig.configure(clone, identity_dir=image, state_dir=rig.memory / "cloned", listen=rig.address("host0"))
    rig.start_under(rig.with_new(KERNEL_BOOT), clone)
    wait_until(lambda: all(rig.address("host0") in str(rig.node(donor).get("hosts")) for donor in rig.donors))
    assert "no pages of an ended boot" in rig.cli("free-ended-boots", "--force").stdout
    rig.kill(clone)
    rig.start_node("host0")
    rig.verify()


@pytest.fixture
def small_disk(tmp_path):
    execute(["mount", "-t", "tmpfs", "-o", "size=64K", "none", tmp_path])
    yield tmp_path
    execute(["umount", "--lazy", tmp_path])


def test_a_daemon_starts_again_on_a_full_disk(rig, small_disk):
    rig.kill("host0")
    rig.configure("host0", identity_dir=shutil.copytree(rig.disk("host0"), small_disk / "identity"))
    with pytest.raises(OSError, match="No space"):
        (small_disk / "log").write_bytes(bytes(MiB))
    rig.start_node("host0", empty=True)
    rig.await_up("host0")
    rig.recorder()
    rig.restart("host0")
    rig.verify()


def test_a_backup_is_restored_while_programs_run(rig):
    backup = rig.image_of("host0")
    rig.load()
    rig.restart("host0")
    rig.await_progress()
    rig.configure("host0", identity_dir=backup)
    rig.restart("host0")
    rig.await_progress()
    rig.verify()


def test_a_host_that_only_the_operator_cannot_reach_is_not_forgotten(rig):
    rig.recorder()
    rig._filter([f"ip daddr {rig.ip('host0')} udp dport 7400 drop;"])
    result = rig.cli("forget", "host0", "--force", check=False)
    assert result.returncode == 1 and "still hears" in result.stderr
    rig.heal()
    rig.verify()
