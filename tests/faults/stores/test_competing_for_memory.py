"""Donors compete for memory with each other, with other programs, and with what they keep for ended boots."""

import contextlib
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import MiB, execute, wait_until
from record import PATIENCE
from runs import next_line
from stores.test_full_tmpfs import start_writer
from repair.test_room_for_repair import HOARDER, await_down, await_repair, measure_room, move_stores, take_all
from repair.test_room_for_repair import mount_tmpfs  # noqa: F401

ASKER = """
import mmap, time
for _ in range(8):
    try:
        mmap.mmap(-1, 600 << 20, flags=mmap.MAP_PRIVATE)
        print("granted")
    except OSError:
        time.sleep(1)
"""
LATE_ASKER = """
import mmap
print("ready", flush=True)
input()
try:
    mmap.mmap(-1, 256 << 20, flags=mmap.MAP_PRIVATE)
except OSError:
    print("refused", flush=True)
"""
SYS_FALLOCATE = 285
# Takes every block that comes free, and says when it first finds none.
GRABBER = """
import os, sys
file, said = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), False
while True:
    try:
        os.write(file, bytes(1 << 16))
    except OSError:
        said = said or not print("full", flush=True)
"""


def mib_in(path):
    return path.stat().st_blocks * 512 // MiB


def reboot_host(rig, recorder):
    rig.kill("host0")
    recorder.kill()
    rig.start_node("host0", empty=True)
    rig.await_health()
    rig.wait_for(lambda status: all(donor["committed_bytes"] == 0 for donor in status["donors"]))


@pytest.mark.parametrize("stopped", [False, True], ids=["runs on", "is stopped meanwhile"])
def test_a_write_back_whose_room_is_taken_loses_nothing(mount_tmpfs, make_rig, stopped):  # noqa: F811
    rig = make_rig(donors=2, donor_mib=128)
    tmpfs = mount_tmpfs(160)
    move_stores(rig, [tmpfs])
    recorder = rig.clean_recorder(size=64 * MiB)
    grabber = rig.spawn([sys.executable, "-c", GRABBER, tmpfs / "other"])

    def runs():
        """What donor0 logged before each time that it began to serve."""
        rig.pid("donor0")
        return rig.logs()["donor0"].split("listens on")[:-1]

    def overflows():
        return "served from memory" in runs()[-1]

    def write_back_overflows():
        before = len(runs())
        (tmpfs / "donor0").unlink()
        wait_until(lambda: len(runs()) > before, PATIENCE, what="the donor to serve again")
        return overflows()

    assert grabber.stdout.readline() == "full\n"
    wait_until(write_back_overflows, PATIENCE, what="the other program to win a race for room")
    recorder.do("clean")
    rig.kill("donor1")
    if stopped:  # It may have won the room back by now.
        rig.daemon("donor0").send_signal(signal.SIGTERM)
        wait_until(lambda: "ends once" in rig.logs()["donor0"] or rig.daemon("donor0").poll() is not None, PATIENCE)
    grabber.kill()
    grabber.wait()
    (tmpfs / "other").unlink()
    if stopped:
        assert rig.await_exit("donor0") == 0
    else:
        wait_until(lambda: not overflows(), PATIENCE, what="the rest to be written back")
        rig.kill("donor0")
    rig.start_node("donor0")
    rig.start_node("donor1", empty=True)
    rig.verify()


@pytest.fixture
def cgroup():
    """Ask for it before any rig, so that it ends after them."""
    with made_or_skipped(MemoryCgroup, 1000) as made:
        yield made


def inside(cgroup):
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup.path / "cgroup.procs"]


def move_donors(rig, cgroup):
    for donor in rig.donors:
        rig.wrap(donor, inside(cgroup))
    rig.restart(*rig.donors, empty=True)
    rig.await_health()


def test_a_refused_allocation_kills_no_donor_of_a_shared_cgroup(cgroup, make_rig):
    rig = make_rig(donors=24, donor_mib=256)
    move_donors(rig, cgroup)
    assert rig.run([sys.executable, "-c", ASKER], limit="4M").stdout == ""
    assert not [donor for donor in rig.donors if rig.daemon(donor).poll() is not None], "donors were killed"


def test_donors_that_stall_while_their_cgroup_fills_are_not_killed(cgroup, make_rig):
    """Each has seen a GiB free. A file stands in for other donors that take it meanwhile."""
    def of_threads(donor, name):
        for thread in Path(f"/proc/{rig.pid(donor)}/task").iterdir():
            with contextlib.suppress(OSError):  # It may have ended.
                yield (thread / name).read_text()

    def is_taking_memory(donor):
        return any(call.startswith(f"{SYS_FALLOCATE} ") for call in of_threads(donor, "syscall"))

    cgroup.limit(1300)
    rig = make_rig(donors=12, donor_mib=64)
    move_donors(rig, cgroup)
    asker = rig.start([sys.executable, "-c", LATE_ASKER], limit="4M")
    assert next_line(asker) == "ready"
    tracers = [rig.spawn(["strace", "-qq", "-f", "-o", os.devnull, "-e", "inject=fallocate:delay_enter=600s",
                          "-p", rig.pid(donor)]) for donor in rig.donors]
    try:
        wait_until(lambda: not any("TracerPid:\t0" in "".join(of_threads(donor, "status")) for donor in rig.donors),
                   PATIENCE)
        print(file=asker.stdin, flush=True)
        wait_until(lambda: sum(map(is_taking_memory, rig.donors)) >= 9, PATIENCE)
        execute([*inside(cgroup), "fallocate", "--length", f"{1280 - cgroup.used_mib()}M", rig.memory / "other"])
    finally:  # A donor that is still traced could not be reaped.
        for tracer in tracers:
            tracer.kill()
    assert next_line(asker) == "refused"
    assert not [donor for donor in rig.donors if rig.daemon(donor).poll() is not None], "donors were killed"


def test_a_sparse_shelf_backs_no_grant(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=2, donor_mib=768)
    mounts = [mount_tmpfs(800) for _ in rig.donors]
    for donor in rig.donors:
        rig.configure(donor, unbacked=True)
    move_stores(rig, mounts)
    strider = rig.start([sys.executable, "-c", "import mmap; m = mmap.mmap(-1, 560 << 20, flags=mmap.MAP_PRIVATE); "
                         "m[::1 << 16] = b'x' * (560 << 4); print(flush=True); input()"], limit="4M")
    assert strider.stdout.readline() == "\n"
    reboot_host(rig, strider)
    for donor, tmpfs in zip(rig.donors, mounts):
        execute(["fallocate", "--length", "540M", tmpfs / "other"])
        rig.configure(donor, unbacked=False)
    rig.restart(*rig.donors)
    rig.await_health()
    writer = start_writer(rig)
    print(file=writer.stdin, flush=True)
    wait_until(lambda: writer.poll() is not None or "out of memory" in rig.cli("status", check=False).stdout, PATIENCE)
    assert writer.poll() == 0, "granted memory was not backed"


def test_a_drained_donor_gives_up_its_shelf(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    reboot_host(rig, rig.clean_recorder(size=96 * MiB))
    assert mib_in(rig.store("donor0")) > 32
    rig.cli("drain", "donor0")
    wait_until(lambda: mib_in(rig.store("donor0")) < 8, 15, what="the shelf's memory to be given back")


def crowded(tmpfs, free_mib):
    """Another file takes all that is free but so much."""
    execute(["fallocate", "--length", shutil.disk_usage(tmpfs).free - free_mib * MiB, tmpfs / f"other{free_mib}"])
    return tmpfs


def await_no_repair_room(rig):
    rig.await_problem("NO_REPAIR_ROOM")
    fullest = max(rig.status_of_all_donors()["donors"], key=lambda donor: donor["committed_bytes"])["name"]
    assert rig.cli("ok-to-stop", fullest, check=False).returncode, "ok-to-stop vouches for room that is not there"


def test_room_that_other_files_have_does_not_count_for_repair(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=128)
    move_stores(rig, [crowded(mount_tmpfs(150), 64) for _ in rig.donors])
    take_all(rig)
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


def test_status_says_when_other_files_take_the_room_for_repair(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=256)
    mounts = [crowded(mount_tmpfs(270), 240) for _ in rig.donors]
    move_stores(rig, mounts)
    start_writer(rig)  # Its 128 MiB will not fit in either of the two that would be left.
    rig.await_two_copies()
    for tmpfs in mounts:
        crowded(tmpfs, 16)
    await_no_repair_room(rig)


def test_status_counts_the_room_of_a_shared_tmpfs_once(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=512)
    tmpfs = mount_tmpfs(500)
    move_stores(rig, [tmpfs] * 3)
    start_writer(rig)
    rig.await_two_copies()
    crowded(tmpfs, 64)  # What is left would do for either survivor, but not for both.
    await_no_repair_room(rig)


@pytest.mark.known_bug("repair-room-is-not-set-aside", shows="no room for repair")
@pytest.mark.parametrize("rival", ["another donor", "a later file"])
def test_the_room_for_repair_is_safe_from(mount_tmpfs, make_rig, rival):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=128)
    mounts = [mount_tmpfs(140)] * 3 if rival == "another donor" else [crowded(mount_tmpfs(140), 64) for _ in rig.donors]
    move_stores(rig, mounts)
    assert next_line(rig.start([sys.executable, "-c", HOARDER])) == "refused"
    for tmpfs in mounts if rival == "a later file" else []:
        crowded(tmpfs, 0)
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


def test_a_donor_whose_tmpfs_is_nearly_full_costs_no_more_room_than_a_dead_one(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=96)
    move_stores(rig, [crowded(mount_tmpfs(110), 10)])
    beside_a_full_one = measure_room(rig, "first")
    rig.kill("donor0")
    await_down(rig, "donor0")
    take_all(rig, "second")
    assert beside_a_full_one >= rig.node("host0")["committed_bytes"]


@pytest.mark.known_bug("shelf-keeps-a-neighbours-room", shows="the shelf kept the room")
def test_a_shelf_yields_to_a_neighbour_on_its_tmpfs(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=2, donor_mib=96)
    tmpfs = mount_tmpfs(110)
    move_stores(rig, [tmpfs])
    reboot_host(rig, take_all(rig))
    move_stores(rig, [tmpfs] * 2)
    take_all(rig, "later")
    assert rig.node("host0")["committed_bytes"] >= 40 * MiB, "the shelf kept the room"
