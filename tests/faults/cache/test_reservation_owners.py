"""One process of a run owns its reservation, and the reservation outlives the run for a restart."""

import os
import shlex
import signal
import sys
import time

import pytest

from local_cluster import MiB, wait_until
from record import CLIENTS, await_ok, resident_bytes

RESERVED = 32 * MiB

# Fills its memory. At a line of input it forks a child that reads all of it again and again, as a snapshot does.
SNAPSHOTTER = """
import mmap, os, random
memory = mmap.mmap(-1, 96 << 20, flags=mmap.MAP_PRIVATE)
marks = list(range(0, len(memory), 4096))
for mark in marks:
    memory[mark] = 1
print(os.getpid(), flush=True)
input()
if os.fork() == 0:
    random.shuffle(marks)
    while all(memory[mark] == 1 for mark in marks):
        pass
os.wait()
"""

WRAPPERS = {
    "none": [],
    "shells": ["sh", "-c", 'bash -c \'ls >/dev/null; "$@"; true\' bash "$@"; true', "sh"],
    "python": [sys.executable, "-c", "import subprocess, sys; subprocess.run(sys.argv[1:])"],
}


def start_snapshot(rig, wrapper=(), **options):
    """Returns the pid of the service, whose child has by then been busy for a while."""
    process = rig.start([*wrapper, sys.executable, "-c", SNAPSHOTTER], name="service", reserve=RESERVED, **options)
    pid = int(process.stdout.readline())
    print(file=process.stdin, flush=True)
    await_childs_misses(rig, pid)
    return pid


def await_childs_misses(rig, pid):
    def misses():
        return max((each["misses"] for each in rig.partitions("service") if each["pid"] != pid), default=0)

    goal = misses() + 10000
    wait_until(lambda: misses() > goal, 60, what="the child to work")


def reserved_by_pid(rig):
    return {each["pid"]: each["reserved_bytes"] for each in rig.partitions("service") if each["reserved_bytes"]}


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.at_once
def test_a_busy_child_leaves_the_service_its_whole_reservation(rig, wrapper):
    """The service sleeps, so a page that it lost would stay lost."""
    pid = start_snapshot(rig, WRAPPERS[wrapper], limit=RESERVED)
    assert reserved_by_pid(rig) == {pid: RESERVED}
    assert resident_bytes(pid) >= RESERVED


def test_a_new_host_daemon_knows_the_owner(rig):
    """The child has as many frames as would make it the owner."""
    pid = start_snapshot(rig)
    for _ in range(4):
        rig.restart("host0")
        rig.await_health()
        await_childs_misses(rig, pid)
        assert reserved_by_pid(rig) == {pid: RESERVED}
        assert resident_bytes(pid) >= RESERVED


def test_the_reservation_passes_on_when_its_owner_exits(rig):
    pid = start_snapshot(rig)
    [child] = [each["pid"] for each in rig.partitions("service") if each["pid"] != pid]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: reserved_by_pid(rig) == {child: RESERVED} and resident_bytes(child) >= RESERVED)


def test_a_forking_service_keeps_its_pages_beside_busy_neighbours(rig):
    rig.neighbour("storm", 64)
    service = rig.recorder(plain=True, roles="ffw", size=48 * MiB, reserve=RESERVED, limit=RESERVED).do("work")
    service.await_progress(3000)
    figures = rig.verify()
    assert figures["forks"] > 0 and figures["resident_samples"] > 0 and figures["samples_below_reservation"] == 0


@pytest.mark.at_once
def test_workers_divide_the_reservation_if_told_to(rig):
    worker = shlex.join([str(CLIENTS / "neighbour"), "dirty", str(64 * MiB), "1"])
    server = rig.start(["sh", "-c", f"{worker} & {worker} & wait"], name="service", reserve=RESERVED, limit=RESERVED,
                       divide_reservation=True)
    assert [server.stdout.readline() for _ in range(2)] == ["ok\n"] * 2
    wait_until(lambda: sum(part > 0.45 * RESERVED for part in reserved_by_pid(rig).values()) == 2)


@pytest.mark.parametrize("traced", [False, True], ids=["sampled", "counted at each eviction"])
def test_a_stopped_neighbour_does_not_keep_a_service_from_restarting(rig, traced):
    """Samples can miss a brief dip on busy cores. The tracer cannot, but it slows the evictor."""
    first = rig.recorder("service", reserve=RESERVED, size=48 * MiB, limit=0)
    hog = rig.neighbour("dirty", 96)
    first.finish()
    wait_until(lambda: not rig.partitions("service"))
    time.sleep(1)  # The hog would have had every frame by now.
    os.kill(hog.pid, signal.SIGSTOP)
    second = rig.recorder("service", reserve=RESERVED, size=48 * MiB, limit=0)
    if traced:
        second.watch_evictions(RESERVED)
        second.watch_reservation(RESERVED)
    second.do("work").await_progress()
    figures = rig.verify()
    assert figures["samples_below_reservation"] == 0 and (figures["evictions"] > 0) == traced


@pytest.mark.at_once
def test_an_ended_runs_frames_go_to_another_reservation_at_once_and_to_others_later(rig):
    hog = rig.neighbour("dirty", 96)
    rig.run(["true"], name="first", reserve=RESERVED)
    os.kill(hog.pid, signal.SIGSTOP)
    second = rig.start(["sh", "-c", "echo ok"], name="second", reserve=RESERVED)
    await_ok(second, "the second run to get its reservation")
    os.kill(hog.pid, signal.SIGCONT)
    wait_until(lambda: rig.partitions("dirty")[0]["quota_bytes"] > 48 * MiB)
