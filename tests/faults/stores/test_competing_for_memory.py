"""Donors compete for memory with each other, and with other programs."""

import contextlib
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import MiB, execute, wait_until
from record import PATIENCE
from runs import next_line
from repair.test_room_for_repair import HOARDER, await_down, await_repair, measure_room, move_stores, take_all
from repair.test_room_for_repair import mount_tmpfs  # noqa: F401
from stores.test_damage_in_use import delete_both_names

ASKER = """
import mmap, time
for _ in range(2):
    try:
        mmap.mmap(-1, 600 << 20, flags=mmap.MAP_PRIVATE)
        print("granted")
    except OSError:
        time.sleep(1)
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


def beside_a_grabber(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=128)
    move_stores(rig, [tmpfs])
    recorder = rig.clean_recorder(size=64 * MiB)
    grabber = rig.spawn([sys.executable, "-c", GRABBER, tmpfs / "other"])
    assert grabber.stdout.readline() == "full\n"
    return rig, recorder, grabber


def test_a_deleted_store_gives_none_of_its_room_away(mount_tmpfs, make_rig):  # noqa: F811
    path = mount_tmpfs(160) / "donor0"
    rig, _, _ = beside_a_grabber(make_rig, path.parent)
    path.unlink()
    wait_until(path.exists)
    rig.restart("donor0")
    rig.restart("donor1", empty=True)
    rig.verify()
    assert rig.entry(rig.status_of_all_donors(), "donor0")["capacity_bytes"] == 128 * MiB


@pytest.mark.parametrize("stopped", [False, True], ids=["runs on", "is stopped meanwhile"])
def test_a_nameless_store_without_room_for_a_copy_loses_nothing(mount_tmpfs, make_rig, stopped):  # noqa: F811
    tmpfs = mount_tmpfs(160)
    rig, recorder, grabber = beside_a_grabber(make_rig, tmpfs)
    delete_both_names(rig, "donor0", tmpfs / "donor0")
    rig.wait_for(lambda status: rig.entry(status, "donor0")["state"] == "draining")
    recorder.do("clean")
    rig.kill("donor1")
    if stopped:  # It may win every race for room.
        rig.daemon("donor0").send_signal(signal.SIGTERM)
        wait_until(lambda: "goes on once" in rig.logs()["donor0"] or rig.daemon("donor0").poll() is not None, PATIENCE)
    grabber.kill()
    grabber.wait()
    (tmpfs / "other").unlink()
    if stopped:
        assert rig.await_exit("donor0") == 0
    else:
        execute(["mount", "-o", "remount,size=300M", tmpfs])
        wait_until((tmpfs / "donor0").exists, PATIENCE, what="the store to be copied")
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


def raise_sizes(rig, cgroup, tmpfs):
    """The donors start again in the cgroup. Their tmpfs holds them back until it is enlarged."""
    for donor in rig.donors:
        rig.wrap(donor, inside(cgroup))
    move_stores(rig, [tmpfs] * len(rig.donors))
    rig.kill(*rig.donors)
    for donor in rig.donors:
        rig.configure(donor, size="256M")
        rig.revive(donor)


def test_donors_that_fill_a_shared_cgroup_together_are_not_killed(cgroup, mount_tmpfs, make_rig):  # noqa: F811
    rig, tmpfs = make_rig(donors=24, donor_mib=4), mount_tmpfs(200)
    raise_sizes(rig, cgroup, tmpfs)
    execute(["mount", "-o", "remount,size=8G", tmpfs])
    wait_until(lambda: cgroup.used_mib() > 950, PATIENCE)
    assert rig.run([sys.executable, "-c", ASKER], limit="4M").stdout == ""
    assert not [donor for donor in rig.donors if rig.daemon(donor).poll() is not None], "donors were killed"


def test_donors_that_stall_while_their_cgroup_fills_are_not_killed(cgroup, mount_tmpfs, make_rig):  # noqa: F811
    """Each has seen a GiB free. A file stands in for other donors that take it meanwhile."""
    def of_threads(donor, name):
        for thread in Path(f"/proc/{rig.pid(donor)}/task").iterdir():
            with contextlib.suppress(OSError):  # It may have ended.
                yield (thread / name).read_text()

    def is_taking_memory(donor):
        return any(call.startswith(f"{SYS_FALLOCATE} ") for call in of_threads(donor, "syscall"))

    cgroup.limit(1800)
    rig, tmpfs = make_rig(donors=24, donor_mib=4), mount_tmpfs(200)
    raise_sizes(rig, cgroup, tmpfs)
    tracers = [rig.spawn(["strace", "-qq", "-f", "-o", os.devnull, "-e", "inject=fallocate:delay_enter=600s",
                          "-p", rig.pid(donor)]) for donor in rig.donors]
    try:
        wait_until(lambda: not any("TracerPid:\t0" in "".join(of_threads(donor, "status")) for donor in rig.donors),
                   PATIENCE)
        execute(["mount", "-o", "remount,size=8G", tmpfs])
        wait_until(lambda: sum(map(is_taking_memory, rig.donors)) >= 22, PATIENCE)
        execute([*inside(cgroup), "fallocate", "--length", f"{1780 - cgroup.used_mib()}M", rig.memory / "other"])
    finally:  # A donor that is still traced could not be reaped.
        for tracer in tracers:
            tracer.kill()
    rig.wait_for(lambda status: all(donor.get("taking_memory") is False for donor in status["donors"]))
    time.sleep(1)  # Each looks again four times.
    assert not [donor for donor in rig.donors if rig.daemon(donor).poll() is not None], "donors were killed"


def hoard(rig):
    """A program takes memory until it is refused, which may be before it has started."""
    assert next_line(rig.start([sys.executable, "-c", HOARDER])) in ("refused", "ended with status 1")
    wait_until(lambda: "the donors have no room" in rig.logs()["host0"], what="a refusal")


def crowded(tmpfs, free_mib):
    """Another file takes all that is free but so much."""
    if (length := shutil.disk_usage(tmpfs).free - free_mib * MiB) > 0:
        execute(["fallocate", "--length", length, tmpfs / f"other{free_mib}"])
    return tmpfs


def test_room_that_other_files_have_does_not_count_for_repair(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=128)
    move_stores(rig, [crowded(mount_tmpfs(150), 64) for _ in rig.donors])
    take_all(rig)
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


@pytest.mark.parametrize("rival", ["another donor", "a later file"])
@pytest.mark.at_once
def test_the_room_for_repair_is_safe_from(mount_tmpfs, make_rig, rival):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=32)  # If one got nothing, nothing would be granted, or need repair.
    mounts = [mount_tmpfs(140)] * 3 if rival == "another donor" else [crowded(mount_tmpfs(140), 64) for _ in rig.donors]
    move_stores(rig, mounts)
    for donor in rig.donors:
        rig.configure(donor, size="128M")
    move_stores(rig, mounts)
    assert next_line(rig.start([sys.executable, "-c", HOARDER])) == "refused"
    for tmpfs in mounts if rival == "a later file" else []:
        crowded(tmpfs, 0)
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


@pytest.mark.known_bug("one-full-tmpfs-stops-allocations", shows="less than beside a dead one")
def test_a_donor_whose_tmpfs_is_nearly_full_costs_no_more_room_than_a_dead_one(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=96)
    move_stores(rig, [crowded(mount_tmpfs(110), 10)])
    beside_a_full_one = measure_room(rig, "first")
    rig.kill("donor0")
    await_down(rig, "donor0")
    take_all(rig, "second")
    assert beside_a_full_one >= rig.report_of("host0")["committed_bytes"], "less than beside a dead one"


@pytest.mark.at_once
def test_a_donor_that_got_no_memory_does_not_pass_for_one_that_was_never_there(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=64)
    move_stores(rig, [mount_tmpfs(70), mount_tmpfs(70), mount_tmpfs(2)])
    hoard(rig)
    assert rig.report_of("host0")["committed_bytes"] == 0, "memory was granted that a death would leave single"
