"""No mount of the socket's folder reaches the state, which has every program's key and every run's token."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import BUILD, execute
from repair.test_room_for_repair import mount_tmpfs
from runs import ask, next_line, restart_host, shell, start_host
from stores.test_misplaced_pages import RIGHT, writer
from upgrades.test_rolling_upgrade import Machines

__all__ = ["mount_tmpfs"]

# Sees that folder and nothing around it. For each line, it names the files that it can find there.
CONTAINER = """mount --rbind "$0" /mnt && mount -t tmpfs none /dev/shm && echo ready
while read line; do echo files: $(find -L /mnt -type f -printf '%f\\n' 2> /dev/null); done"""


def start_container(rig, folder):
    container = rig.spawn(["unshare", "--mount", "sh", "-c", CONTAINER, folder])
    assert next_line(container) == "ready"
    return container


def secrets_seen_by(container):
    return [name for name in ask(container, "look").split() if name.startswith(("partition-", "run-"))]


def state_in_the_sockets_folder(rig):
    return rig.socket().parent / "state"


@pytest.fixture
def exposed(make_rig):
    """The daemon has been killed, and its state is where 0.6.1 kept it. A program and a container are running."""
    rig = make_rig(donors=2, donor_mib=128)
    rig.program = writer(rig, 0, "1 1")
    rig.kill("host0")
    rig.configure("host0", state_dir=(rig.memory / "host0.state").rename(state_in_the_sockets_folder(rig)))
    rig.container = start_container(rig, rig.socket().parent)
    assert secrets_seen_by(rig.container)
    return rig


def check_is_hidden_and_whole(rig):
    newcomer = shell(rig, "newcomer", attach="at-once")
    assert not secrets_seen_by(rig.container)
    rig.reap(newcomer)
    assert ask(rig.program, "2 3") == RIGHT


def test_the_state_moves_out_from_under_a_running_container(exposed):
    execute([*exposed.command_of("host0"), "--check-config"])
    assert secrets_seen_by(exposed.container), "the check has changed something"
    assert start_host(exposed) is None
    check_is_hidden_and_whole(exposed)


@pytest.mark.parametrize("call", ["unlink", "symlink", "renameat2", "fsync"])
def test_a_daemon_is_killed_at_each_step(exposed, call):
    strace = ["strace", "--output=/dev/null", f"--inject={call}:signal=KILL"]
    daemon = exposed.command_of("host0", no_successor=True)
    assert execute([*strace, *daemon], check=False).returncode == -signal.SIGKILL
    execute([*exposed.command_of("host0"), "--check-config"])
    assert start_host(exposed) is None
    check_is_hidden_and_whole(exposed)


@pytest.mark.parametrize("in_its_place", ["nothing", "a folder", "another link"])
def test_it_does_not_matter_what_becomes_of_the_link(exposed, in_its_place):
    assert start_host(exposed) is None
    link = state_in_the_sockets_folder(exposed)
    link.unlink()
    link.with_name("trap").mkdir(0o700)
    if in_its_place == "a folder":
        link.mkdir(0o700)
    elif in_its_place == "another link":
        link.symlink_to("trap")
    check_is_hidden_and_whole(exposed)
    restart_host(exposed)
    check_is_hidden_and_whole(exposed)


def test_a_read_only_identity_dir_does_not_keep_programs_waiting(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    rig.kill("host0")
    state, identity = (rig.memory / "host0.state").rename(state_in_the_sockets_folder(rig)), rig.dir / "host0.identity"
    assert start_host(rig, state_dir=state, socket=rig.memory / "elsewhere/host.sock") is None
    rig.kill("host0")
    rig.wrap("host0", ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', identity])
    assert start_host(rig, socket=rig.socket()) is None
    assert state.is_symlink()


def test_a_state_on_a_mount_of_its_own_there_is_refused(make_rig, mount_tmpfs):
    rig = make_rig(donors=2, donor_mib=64)
    folder = mount_tmpfs(16)
    for state in folder / "state", folder:
        words = rig.command_of("host0", socket=folder / "host.sock", state_dir=state)
        for check, status in (["--check-config"], 2), ([], 1):
            refusal = execute(words + check, check=False)
            assert refusal.returncode == status and "is in the socket's folder" in refusal.stderr
    assert not os.listdir(folder)


def test_the_state_goes_to_no_place_of_another_users(exposed):
    taken = Path(f"{exposed.socket().parent}-state")
    taken.mkdir()
    shutil.chown(taken, "nobody")
    assert start_host(exposed) == 1 and str(taken) in exposed.logs()["host0"].splitlines()[-1]
    taken.rmdir()
    assert start_host(exposed) is None
    check_is_hidden_and_whole(exposed)


def test_a_local_cluster_keeps_its_state_apart_and_takes_it_down(make_cluster):
    cluster = make_cluster(donors=2)
    program = shell(cluster, "program", attach="at-once")
    assert not secrets_seen_by(start_container(cluster, cluster.socket().parent))
    state = (cluster.dir / "run/host0.state").resolve()
    assert list(state.glob("partition-*"))
    program.kill()
    cluster.cli("down")
    assert not list(state.parent.glob(f"*{state.name}*"))


@pytest.mark.parametrize("earlier", ["0.6.1"], indirect=True)
def test_up_from_an_earlier_release_and_back(own_network, make_cluster, earlier):
    rig = make_cluster(Machines, first=earlier, donors=2, donor_mib=128)
    rig.kill("host0")
    assert start_host(rig, state_dir=(rig.memory / "host0.state").rename(state_in_the_sockets_folder(rig))) is None
    rig.program, rig.container = writer(rig, 0, "1 1"), start_container(rig, rig.socket().parent)
    assert secrets_seen_by(rig.container)
    for build in BUILD, earlier, BUILD:
        rig.change("host0", build, signal.SIGKILL)
        check_is_hidden_and_whole(rig)
