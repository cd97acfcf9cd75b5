"""Another user cannot have a donor's store, keep it from its path, or take its room without using memory."""

import os
import signal
import time
from pathlib import Path

import pytest

import store
from local_cluster import MiB, execute, wait_until
from record import await_ok
from repair.test_room_for_repair import mount_tmpfs  # noqa: F401
from service_manager import ServiceManager

NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
DEFAULT_STORE = Path("/dev/shm/farfence-donor.store")
BINDER = """
import socket, sys
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind((sys.argv[1], 7400))
print("ok", flush=True)
input()
"""
LOCKER = """
import fcntl, os
fcntl.lockf(os.open(".", os.O_RDONLY), fcntl.LOCK_SH, 1 << 20)
print("ok", flush=True)
input()
"""


def test_another_users_lock_on_the_tmpfs_takes_no_room(make_rig):
    rig = make_rig(donors=2, unbacked=True)
    private = rig.memory / "private"
    private.mkdir()
    # The tmpfs is in a mount namespace of the donor's own, so the lock is seen by no other.
    rig.wrap("donor0", ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1G none "$0" && exec "$@"', private])
    rig.configure("donor0", store=private / "store")
    rig.restart("donor0")
    rig.await_health()

    def allocates():
        return rig.run(["/usr/bin/python3", "-c", f"bytearray({128 * MiB})"], check=False).returncode == 0

    wait_until(allocates)
    locker = rig.spawn(["nsenter", "--target", rig.pid("donor0"), "--mount", "env", "--chdir", private, *AS_NOBODY,
                        "/usr/bin/python3", "-c", LOCKER])
    await_ok(locker, "the lock")
    time.sleep(1)  # Donors review their memory four times a second.
    assert allocates(), "memory was refused"


def use_default_path(rig, tmpfs):
    """donor0 stops, and will see `tmpfs` as /dev/shm. Returns the words for any command that is to see the same."""
    words = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', tmpfs]
    rig.kill("donor0")
    rig.wrap("donor0", words)
    rig.configure("donor0", store=None)
    return words


def refusal_of_donor0(rig):
    starts = rig.logs()["donor0"].count("listens on")
    rig.start_node("donor0")
    wait_until(lambda: rig.daemon("donor0").poll() is not None or rig.logs()["donor0"].count("listens on") > starts)
    return rig.logs()["donor0"].splitlines()[-1] if rig.daemon("donor0").poll() else ""


@pytest.mark.parametrize("make", ["touch", "mkdir", "mkfifo", "ln -s nowhere"])
def test_a_user_who_comes_first_to_the_default_path_gets_nothing(mount_tmpfs, make_rig, make):  # noqa: F811
    rig, tmpfs = make_rig(donors=2, donor_mib=16), mount_tmpfs(32)
    there = use_default_path(rig, tmpfs)
    for name in DEFAULT_STORE, store.second_name(DEFAULT_STORE):
        execute([*there, *AS_NOBODY, *make.split(), name])
    assert not refusal_of_donor0(rig)
    status = (tmpfs / DEFAULT_STORE.name).lstat()
    assert (status.st_uid, status.st_mode, status.st_nlink) == (0, 0o100600, 2)
    assert [path.lstat().st_uid for path in tmpfs.iterdir()].count(NOBODY) == 2, "the user's files were destroyed"


def test_the_fleets_store_at_the_default_path_is_never_moved_aside(mount_tmpfs, make_rig):  # noqa: F811
    rig, tmpfs = make_rig(donors=2, donor_mib=16), mount_tmpfs(32)
    use_default_path(rig, tmpfs)
    rig.revive("donor0")
    rig.kill("donor0", signal_number=signal.SIGTERM)
    os.chown(tmpfs / DEFAULT_STORE.name, NOBODY, NOBODY)
    assert "another user can write" in refusal_of_donor0(rig)
    assert os.listdir(tmpfs) == [DEFAULT_STORE.name]


@pytest.mark.parametrize("change", [f"chown {NOBODY}", "chmod 620", "chmod 602"])
def test_a_store_that_another_user_can_write_is_refused(make_rig, change):
    rig = make_rig(donors=2, donor_mib=16)
    rig.kill("donor0")
    execute([*change.split(), rig.store("donor0")])
    assert f"another user can write {rig.store('donor0')}" in refusal_of_donor0(rig)


def test_under_its_unit_a_donor_keeps_its_port_through_restarts(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    with ServiceManager(rig.dir / "notify") as manager:
        rig.wrap("donor0", manager.prefix)
        rig.kill("donor0")
        for ending in signal.SIGKILL, signal.SIGTERM:
            rig.revive("donor0")
            rig.kill("donor0", signal_number=ending)
            binder = execute([*AS_NOBODY, "/usr/bin/python3", "-c", BINDER, rig.ip("donor0")], check=False, input="")
            assert "in use" in binder.stderr
        rig.revive("donor0")
        rig.await_health()
        rig.clean_recorder()
        rig.restart("donor1", empty=True)
        rig.verify()


@pytest.mark.known_bug("a-user-takes-a-donors-port", shows="in use")
def test_a_user_cannot_take_a_donors_port(make_rig):
    rig = make_rig(donors=2, donor_mib=16)
    rig.kill("donor0")
    await_ok(rig.spawn([*AS_NOBODY, "/usr/bin/python3", "-c", BINDER, rig.ip("donor0")]), "the port")
    refusal = refusal_of_donor0(rig)
    assert not refusal, refusal
