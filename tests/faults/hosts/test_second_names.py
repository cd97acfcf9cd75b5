"""Programs outlive the deletion of their host's state, and a backup that takes its place."""

import os
import shutil
import signal
import sys

import pytest

import store
from hosts.test_copied_disks import RIGHT as MARKED
from hosts.test_copied_disks import reader_that_a_restored_state_lacks, rig
from local_cluster import execute, wait_until
from repair.test_room_for_repair import mount_tmpfs
from runs import ask, next_line, restart_host, shell, start_host, terms_of
from stores.test_forged_pages import FORKS_A_READER
from stores.test_misplaced_pages import RIGHT, writer

__all__ = ["mount_tmpfs", "rig"]

KEPT_UP = 16  # Its place in the host's record.

# From the backup $0 to the state $1.
MISHAPS = {"deleted": "rm -r $1",
           "deleted and copied back": "rm -r $1; cp --archive $0 $1",
           "copied over": "cp --archive $0/. $1",
           "unpacked over": "tar --create --sparse --directory $0 . | tar --extract --directory $1",
           "only page tables": "cp --archive $0/partition-* $1"}


def programs_around_a_backup(rig):
    """One has written since, and one has begun since. A third has ended."""
    older, ended = writer(rig, 0, "1 1"), shell(rig, "ended", attach="at-once")
    execute(["cp", "--archive", rig.state("host0"), rig.memory / "backup"])
    rig.reap(ended)
    assert ask(older, "2 3") == RIGHT
    return [older, writer(rig, 0, "3 1")]


def befall(rig, mishap):
    execute(["sh", "-ec", MISHAPS[mishap], rig.memory / "backup", rig.state("host0")])


def check_all(rig, programs):
    assert [ask(program, "4 5") for program in programs] == [RIGHT] * len(programs)
    restart_host(rig)
    assert [ask(program, "check") for program in programs] == [RIGHT] * len(programs)


@pytest.mark.parametrize("mishap", MISHAPS)
def test_while_the_daemon_is_down(rig, mishap):
    programs = programs_around_a_backup(rig)
    shell(rig, "service", reserve="4M")
    rig.kill("host0")
    befall(rig, mishap)
    execute([*rig.command_of("host0"), "--check-config"])
    assert start_host(rig) is None
    check_all(rig, programs)
    assert terms_of(rig, "service") == (4, 0, "latency")


def test_while_the_daemon_runs(rig):
    programs = programs_around_a_backup(rig)
    befall(rig, "copied over")
    check_all(rig, [*programs, writer(rig, 0, "1 1")])


@pytest.mark.parametrize("link", [1, 3, 5])
def test_the_daemon_is_killed_while_it_gives_the_names_back(rig, link):
    programs = programs_around_a_backup(rig)
    rig.kill("host0")
    befall(rig, "deleted and copied back")
    strace = ["strace", "--output=/dev/null", f"--inject=rename:signal=KILL:when={link}"]
    assert execute([*strace, *rig.command_of("host0", no_successor=True)], check=False).returncode == -signal.SIGKILL
    assert start_host(rig) is None
    check_all(rig, programs)


@pytest.mark.parametrize("backup_is_of", ["this boot", "an earlier boot"])
def test_state_and_identity_are_restored_at_other_paths(rig, backup_is_of):
    assert next_line(reader_that_a_restored_state_lacks(rig, backup_is_of, second_names=True)) == MARKED


def test_names_that_were_left_behind_do_not_outweigh_a_later_state(rig):
    program, state, away = writer(rig, 0, "1 1"), rig.state("host0"), rig.memory / "away"
    stale = rig.memory / "stale"
    for source, target in (state, away), (away, state):
        rig.kill("host0", signal_number=signal.SIGTERM)
        execute(["cp", "--archive", source, target])
        shutil.rmtree(source)
        if target == away:
            execute(["cp", "--archive", "--link", store.second_name(state), stale])
        else:
            stale.rename(store.second_name(state))
        assert start_host(rig, state_dir=target) is None
        assert not store.second_name(source).exists()
        assert ask(program, f"{len(target.name)} 1") == RIGHT


def test_they_keep_no_memory_of_programs_that_have_ended(rig):
    rig.reap(shell(rig, "short", attach="at-once"))
    wait_until(lambda: sorted(os.listdir(store.second_name(rig.state("host0")))) == ["host", "spare"])


def test_a_state_is_moved_to_a_new_mount_at_the_same_path(rig):
    """The second names stay on the old one, from which nothing can be linked."""
    program, state, away = writer(rig, 0, "1 1"), rig.state("host0"), rig.memory / "away"
    rig.kill("host0", signal_number=signal.SIGTERM)
    state.rename(away)
    state.mkdir()
    execute(["mount", "-t", "tmpfs", "none", state])
    try:
        execute(["cp", "--archive", f"{away}/.", state])
        shutil.rmtree(away)
        assert start_host(rig) is None
        assert not store.second_name(state).exists()
        check_all(rig, [program])
    finally:
        execute(["umount", "--lazy", state])


def test_names_that_the_last_daemon_did_not_keep_up_cost_no_program_its_life(rig):
    """The state is left as 0.6.1 leaves it, and is then moved without its setting."""
    programs, state, away = [writer(rig, 0, "1 1")], rig.state("host0"), rig.memory / "away"
    known = set(os.listdir(state))
    programs.append(writer(rig, 0, "2 1"))
    rig.kill("host0")
    for name in set(os.listdir(state)) - known:
        execute(["rm", "-r", store.second_name(state) / name])
    with open(state / "host", "r+b") as record:
        os.pwrite(record.fileno(), bytes(8), KEPT_UP)
    state.rename(away)
    assert start_host(rig) == 1 and "running program(s)" in rig.logs()["host0"]
    assert start_host(rig, state_dir=away) is None
    check_all(rig, programs)


def test_a_state_that_was_renamed_and_taken_back_is_not_outweighed_by_what_it_left(rig):
    """The folder that it left has the same host's file, but no record of a later program."""
    programs, state, away = [writer(rig, 0, "1 1")], rig.state("host0"), rig.memory / "away"
    rig.kill("host0")
    state.rename(away)
    assert start_host(rig) is None
    programs.append(writer(rig, 0, "2 1"))
    rig.kill("host0")
    shutil.rmtree(state)
    assert start_host(rig, state_dir=away) is None
    check_all(rig, programs)


def test_a_state_that_is_removed_on_the_daemons_advice_stays_away(rig):
    writer(rig, 0, "1 1")
    rig.kill("host0")
    shutil.rmtree(rig.dir / "host0.identity")
    assert start_host(rig) == 1 and "to give those pages up" in rig.logs()["host0"]
    shutil.rmtree(rig.state("host0"))
    assert start_host(rig) is None


def test_they_take_no_room_from_a_new_boot(mount_tmpfs, rig):
    tmpfs = mount_tmpfs(16)
    rig.kill("host0")
    shutil.rmtree(rig.state("host0"))
    assert start_host(rig, state_dir=tmpfs / "state") is None
    rig.kill("host0")
    execute(["dd", "if=/dev/zero", f"of={tmpfs / 'filler'}", "bs=4k"], check=False)
    shutil.rmtree(tmpfs / "state")
    assert start_host(rig) is None


def test_a_parent_and_its_child_outlive_a_deletion(rig):
    program = rig.start([sys.executable, "-c", FORKS_A_READER], limit="8M")
    assert next_line(program) == "ready" and ask(program, "fork") == "forked"
    rig.kill("host0")
    befall(rig, "deleted")
    assert start_host(rig) is None
    assert ask(program, "read") == "0"
