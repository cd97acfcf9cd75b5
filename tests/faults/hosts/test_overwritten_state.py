"""A backup is written into the files of a host's state themselves, so both their names have it."""

import contextlib
import os
import shutil
import signal
import sys

import pytest

import store
from hosts.test_copied_disks import MARKER
from hosts.test_copied_disks import RIGHT as MARKED
from local_cluster import execute, wait_until
from record import PATIENCE
from runs import ask, next_line, restart_host, shell, start_host, tell
from stores.test_full_tmpfs import tmpfs
from stores.test_misplaced_pages import RIGHT, writer

__all__ = ["tmpfs"]

PAGE = 4096


def state_of(rig):
    return rig.memory / "host0.state"


@pytest.mark.parametrize("daemon", ["runs", "is down"])
@pytest.mark.parametrize("backup_is", ["of an earlier boot", "older than a donor", "older than the program"])
def test_a_younger_program_keeps_its_pages(make_rig, backup_is, daemon):
    rig = make_rig(donors=2, donor_mib=128)
    backup = rig.memory / "backup"
    execute(["cp", "--recursive", state_of(rig), backup])
    if backup_is == "of an earlier boot":
        rig.restart("host0", empty=True)
    elif backup_is == "older than a donor":
        rig.add_donor(512)
    rig.await_health()
    program = writer(rig, 0, "1 1", "2 1")
    wait_until(lambda: rig.successor("host0"), PATIENCE)
    if daemon == "is down":
        rig.kill("host0")
    rig.expect_takeover("host0")
    execute(["cp", backup / "host", state_of(rig)])
    if daemon == "is down":
        execute([*rig.command_of("host0"), "--check-config"])
        assert start_host(rig) is None
    assert ask(program, "3 1") == RIGHT
    restart_host(rig)
    rig.restart("donor0", empty=True)
    assert ask(program, "check") == RIGHT


def test_an_earlier_daemons_backup_does_not_get_into_the_spare(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    record = state_of(rig) / "host"
    backup = record.read_bytes()
    restart_host(rig)
    spare = store.second_name(state_of(rig)) / "spare"
    rig.await_health()
    with open(record, "r+b") as file:
        file.write(backup)
    rig.await_heartbeat("host0", "donor0")
    saved = spare.read_bytes()
    rig.add_donor(128)
    wait_until(lambda: len(spare.read_bytes()) > len(saved), what="another spare")
    rig.kill("host0")
    assert start_host(rig) is None
    assert ask(program, "check") == RIGHT


def test_a_backup_sets_no_version_back_before_a_new_daemon_has_given_one(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check")
    record = state_of(rig) / "host"
    backup = record.read_bytes()
    assert [ask(program, line) for line in ("2 1", "3 1", "check", "check")] == [RIGHT] * 4
    rig.await_health()
    rig.await_heartbeat("host0", "donor0")
    restart_host(rig)
    rig.await_health()
    with open(record, "r+b") as file:
        file.write(backup)
    assert [ask(program, line) for line in ("4 1", "check")] == [RIGHT] * 2


def test_a_backup_does_not_bring_back_an_earlier_socket(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    record = state_of(rig) / "host"
    rig.kill("host0")
    assert start_host(rig, socket=rig.dir / "earlier.sock") is None
    rig.await_health()
    backup = record.read_bytes()
    rig.kill("host0")
    assert start_host(rig, socket=rig.socket()) is None
    program = writer(rig, 0, "1 1")
    with open(record, "r+b") as file:
        file.write(backup)
    rig.await_heartbeat("host0", "donor0")
    restart_host(rig)
    assert ask(program, "check") == RIGHT


def test_the_spare_comes_back_for_a_run_of_small_processes(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    script = shell(rig, "script", attach="late")
    backup = (state_of(rig) / "host").read_bytes()
    restart_host(rig)
    rig.await_heartbeat("host0", "donor0")
    rig.kill("host0")
    (state_of(rig) / "host").write_bytes(backup)
    assert start_host(rig) is None
    assert ask(script, f"{sys.executable} -c 'print(len(bytearray(b\"x\") * 2**24))'") == str(2**24)


@pytest.mark.parametrize("mishap", ["rm -r $1/*", "cp --archive $0/* $1"], ids=["emptied", "copied over"])
def test_a_state_dir_that_is_a_mount_of_its_own_has_second_names(make_rig, tmpfs, mishap):
    rig = make_rig(donors=2, donor_mib=128)
    execute(["mount", "-t", "tmpfs", "-o", "mode=700", "none", tmpfs])
    rig.kill("host0")
    shutil.rmtree(state_of(rig))
    assert start_host(rig, state_dir=tmpfs) is None
    rig.await_health()
    older = writer(rig, 0, "1 1")
    execute(["cp", "--archive", tmpfs, rig.memory / "backup"])
    assert ask(older, "2 3") == RIGHT
    younger = writer(rig, 0, "3 1")
    rig.kill("host0")
    execute(["sh", "-ec", mishap, rig.memory / "backup", tmpfs])
    assert start_host(rig) is None
    assert [ask(program, "check") for program in (older, younger)] == [RIGHT, RIGHT]


def places_with_data(file):
    place = -PAGE
    with contextlib.suppress(OSError):  # At the end.
        while True:
            yield (place := os.lseek(file, place + PAGE, os.SEEK_DATA))


@pytest.mark.known_bug("old-backup-goes-unnoticed", shows="pages are wrong")
def test_a_page_table_that_is_restored_from_its_end_gives_no_wrong_page(make_rig):
    """The restore has yet to reach the first page, which shows a backup up. The program may be killed for it."""
    rig = make_rig(donors=2, donor_mib=128)
    program = rig.start([sys.executable, "-c", MARKER], limit="8M")
    assert next_line(program) == "ready" and ask(program, "write") == MARKED
    [table] = state_of(rig).glob("partition-*")
    with open(table, "r+b") as file:
        backup = {place: os.pread(file.fileno(), PAGE, place) for place in places_with_data(file.fileno())}
        assert ask(program, "write") == MARKED
        # Only the versions of marks that were made since, so that the interpreter lives to count them.
        reached = [place for place, old in backup.items()
                   if not any(old) and all(memoryview(os.pread(file.fileno(), PAGE, place)).cast("Q"))]
        assert reached
        for place in reached:
            os.pwrite(file.fileno(), backup[place], place)
    tell(program, "read")
    answer = next_line(program, 20)
    assert answer in (MARKED, f"ended with status {-signal.SIGKILL}"), answer
