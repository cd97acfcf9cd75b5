"""Whatever is deleted from the state's place, or restored or planted there, the host's daemon starts."""

import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

import large_program
from hosts.test_state_place import exposed, state_in_the_sockets_folder
from local_cluster import execute, wait_until
from record import PATIENCE
from runs import ask, remove_second_names, restart_host, shell, start_host, terms_of
from stores.test_misplaced_pages import RIGHT

__all__ = ["exposed"]

# What takes the place of the link $0 to the state $1.
INTRUDERS = {"a backup": "cp --archive $1 $0",
             "a planted file": "mkdir $0; echo planted > $0/host",
             "a pipe": "mkdir $0; mkfifo $0/host",
             "a link to the host's file": "mkdir $0; ln --symbolic $1/host $0/host",
             "a link to a disk": "ln --symbolic /proc $0"}


def safe_place(rig):
    return Path(f"{rig.socket().parent}-state")


def intrude(rig, intruder):
    state_in_the_sockets_folder(rig).unlink()
    execute(["sh", "-ec", INTRUDERS[intruder], state_in_the_sockets_folder(rig), safe_place(rig)])


def passes_check(rig):
    return execute([*rig.command_of("host0"), "--check-config"], check=False).returncode == 0


@pytest.mark.parametrize("intruder", INTRUDERS)
def test_what_replaces_the_link_is_ignored(exposed, intruder):
    assert start_host(exposed) is None
    wait_until(lambda: exposed.successor("host0"), PATIENCE)  # One that starts would make the link again.
    intrude(exposed, intruder)
    assert ask(exposed.program, "2 3") == RIGHT
    restart_host(exposed)
    assert ask(exposed.program, "check") == RIGHT


@pytest.mark.parametrize("intruder", [name for name in INTRUDERS if name != "a backup"])
def test_nothing_that_is_planted_blocks_a_new_boot(exposed, intruder):
    assert start_host(exposed) is None
    exposed.reap(exposed.program)
    exposed.kill("host0")
    intrude(exposed, intruder)
    shutil.rmtree(safe_place(exposed))
    assert start_host(exposed) is None
    assert (safe_place(exposed) / "host").is_file()


def test_a_later_boot_in_the_sockets_folder_displaces_one_that_has_ended(exposed):
    """A daemon with another socket leaves the state where it is, as 0.6.1 does."""
    socket = exposed.socket()
    assert start_host(exposed) is None
    exposed.reap(exposed.program)
    exposed.kill("host0")
    state_in_the_sockets_folder(exposed).unlink()
    assert start_host(exposed, socket=exposed.memory / "elsewhere/host.sock") is None
    exposed.kill("host0")
    later = (state_in_the_sockets_folder(exposed) / "host").stat().st_ino
    assert start_host(exposed, socket=socket) is None
    assert (safe_place(exposed) / "host").stat().st_ino == later


@pytest.mark.parametrize("obstacle", ["mount -t tmpfs -o mode=700 none $0", "touch $0/file"])
def test_the_check_fails_if_the_move_would(exposed, obstacle):
    safe_place(exposed).mkdir(0o700)
    assert passes_check(exposed)
    execute(["sh", "-ec", obstacle, safe_place(exposed)])
    try:
        assert not passes_check(exposed)
    finally:
        execute(["sh", "-c", "umount $0; rm -f $0/file", safe_place(exposed)])
    assert start_host(exposed) is None
    assert ask(exposed.program, "check") == RIGHT


@pytest.mark.parametrize("deleted", ["run-*", ""], ids=["its folder", "the whole state"])
@pytest.mark.parametrize("attach", ["at-once", "late"])
def test_a_run_keeps_its_deleted_terms(make_rig, attach, deleted):
    rig = make_rig(donors=2, donor_mib=128)
    service = shell(rig, "service", limit="6M", attach=attach)
    terms = terms_of(rig, "service")
    execute(["sh", "-ec", f"rm -r $0/{deleted}", rig.memory / "host0.state"])
    for _ in range(2):
        restart_host(rig)
        assert terms_of(rig, "service") == terms
        assert ask(service, "exec sh -c 'echo again; while read line; do eval \"$line\"; done'") == "again"


@pytest.mark.parametrize("way", [signal.SIGKILL, signal.SIGUSR2], ids=["kill", "reload"])
def test_a_successor_does_not_take_the_dying_daemon_for_a_rival(make_rig, way):
    """The daemon of a large process takes long to let go of its descriptors."""
    rig = make_rig(donors=2, donor_mib=128 << 10, unbacked=True)
    program = rig.start([sys.executable, large_program.__file__], limit="8M")
    assert ask(program, "map 100, write, write, write, write") == "ok"
    wait_until(lambda: rig.successor("host0"), PATIENCE)
    shutil.rmtree(rig.memory / "host0.state")
    rig.replace_daemon("host0", way)
    assert ask(program, "check") == "ok"
    rig.check_takeovers()
    assert "running already" not in rig.logs()["host0"] and os.path.exists(rig.memory / "host0.state/host")


# For each line it forks a child, which reads the memory and stays.
FORKER = """
import mmap, os, signal, sys
memory = mmap.mmap(-1, 16 << 20, flags=mmap.MAP_PRIVATE)
memory[::4096] = expected = b"x" * 4096
children = []
def check(*_):
    os._exit(memory[::4096] != expected)
signal.signal(signal.SIGUSR1, check)
for line in sys.stdin:
    if line == "fork\\n":
        children.append(os.fork())
        while children[-1] == 0:
            signal.pause()
        print("forked", flush=True)
    else:
        print([os.kill(child, signal.SIGUSR1) or os.waitpid(child, 0)[1] for child in children], flush=True)
"""
# To the state $0.
MISHAPS = {"deleted": "rm -r $0", "emptied": "rm -r $0/*", "without its runs": "rm -r $0/run-*",
           "replaced": "cp --archive $0 $0.old; rm -r $0; mv $0.old $0"}


def start_forker(rig):
    forker = rig.start([sys.executable, "-c", FORKER], limit="8M", attach="at-once")
    assert ask(forker, "fork") == "forked"
    return forker


@pytest.mark.parametrize("mishap", MISHAPS)
def test_children_and_new_runs_need_no_restart(make_rig, mishap):
    rig = make_rig(donors=2, donor_mib=256)
    forker = start_forker(rig)
    for _ in range(3):
        execute(["sh", "-ec", MISHAPS[mishap], rig.memory / "host0.state"])
        assert ask(forker, "fork") == "forked"
        execute(["sh", "-c", MISHAPS[mishap], rig.memory / "host0.state"], check=False)
        newcomer = shell(rig, "newcomer", attach="at-once")
    rig.replace_daemon("host0")
    assert ask(forker, "check") == "[0, 0, 0, 0]"
    assert ask(newcomer, "/bin/echo served") == "served"
    rig.check_takeovers()


@pytest.mark.parametrize("below", ["", "state"], ids=["the state", "a folder above it"])
def test_no_state_is_made_in_the_place_of_an_operators_deleted_link(make_rig, below):
    rig = make_rig(donors=2, donor_mib=256)
    link, target = state_in_the_sockets_folder(rig), rig.memory / "target"
    rig.kill("host0")
    target.mkdir(0o700)
    (rig.memory / "host0.state").rename(target / below)
    link.symlink_to(target)
    assert start_host(rig, state_dir=link / below) is None
    forker = start_forker(rig)
    wait_until(lambda: rig.successor("host0"), PATIENCE)
    link.unlink()
    assert ask(forker, "fork") == "forked"
    newcomer = shell(rig, "newcomer", attach="at-once")
    assert not os.path.lexists(link)
    rig.replace_daemon("host0")
    assert ask(forker, "check") == "[0, 0]"
    assert ask(newcomer, "/bin/echo served") == "served"


def test_a_backups_ended_run_does_not_keep_its_number_from_a_new_one(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    state, backup = rig.memory / "host0.state", rig.memory / "backup"
    ended = shell(rig, "ended", attach="at-once")
    [run] = state.glob("run-*")
    execute(["cp", "--archive", state, backup])
    rig.reap(ended)
    wait_until(lambda: not run.exists(), PATIENCE)
    restart_host(rig)
    wait_until(lambda: rig.successor("host0"), PATIENCE)
    shutil.rmtree(state)
    backup.rename(state)
    newcomer = shell(rig, "newcomer", limit="6M", attach="at-once")
    assert list(state.glob("run-*")) == [run]
    terms = terms_of(rig, "newcomer")
    restart_host(rig)
    assert terms_of(rig, "newcomer") == terms
    assert ask(newcomer, "/bin/echo served") == "served"


def test_with_both_names_gone_children_live_and_new_runs_are_refused(make_rig):
    rig = make_rig(donors=2, donor_mib=256)
    forker = start_forker(rig)
    remove_second_names(rig.memory / "host0.state")
    shutil.rmtree(rig.memory / "host0.state")
    assert ask(forker, "fork") == "forked"
    assert "have no second names" in rig.run(["true"], check=False).stderr
    assert ask(forker, "check") == "[0, 0]"
