"""A large fork or mremap holds up neither the process's other threads nor its donors."""

import sys
import time
from pathlib import Path

import pytest

from actors import FLUSH, Actor, Service, assert_no_stall
from fleets import await_memory, fullest, holds_within, loads, problems
from runs import start_host

ALLOCATE = "thread; repeat; borrow 1; sleep 10000"
PROTECTORS = """
import ctypes, mmap, threading, time
def protect(memory):
    ctypes.CDLL(None).mprotect(ctypes.byref(ctypes.c_char.from_buffer(memory)), len(memory), mmap.PROT_READ)
    ctypes.CDLL(None).madvise(ctypes.byref(ctypes.c_char.from_buffer(memory)), len(memory), 21)  # MADV_PAGEOUT
blocks, longest = [mmap.mmap(-1, 40 << 20, mmap.MAP_PRIVATE) for _ in range(2)], 0
for block in blocks:
    block[::4096] = b"x" * (len(block) // 4096)
threads = [threading.Timer(0.2 * index, protect, [block]) for index, block in enumerate(blocks)]
for thread in threads:
    thread.start()
while any(thread.is_alive() for thread in threads):
    began = time.monotonic()
    mmap.mmap(-1, 4096, mmap.MAP_PRIVATE).close()
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
print(longest)
"""


def await_child(actor):
    """Spins until its fork has made the child, or has returned. The daemon has then yet to adopt that child."""
    children, end = Path(f"/proc/{actor.pid}/task/{actor.pid}/children"), time.monotonic() + 5
    while not children.read_text() and time.monotonic() < end:
        pass


@pytest.mark.timed
def test_other_threads_allocate_while_a_fork_moves_copies(make_rig):
    rig = make_rig(donors=10, donor_mib=96, link="250Mbit")
    await_memory(rig)
    service = Actor(rig, "service", "fill 64", ALLOCATE, "helper", reserve="4M", limit="4M")
    assert_no_stall([service], 0, "an allocation")


@pytest.mark.timed
def test_other_threads_allocate_during_an_mremap(make_rig):
    job = Actor(make_rig(link="250Mbit"), "job", "fill 32", ALLOCATE, "move", "read", limit="4M")
    assert_no_stall([job], 0, "an allocation")


@pytest.mark.known_bug("long-calls-hold-up-other-threads", shows="a small mremap waited", depends_on_timing=True)
def test_a_small_mremap_overtakes_a_large_one(make_rig):
    job = Actor(make_rig(link="250Mbit"), "job", "fill 32", "thread; repeat; borrow 1 1; sleep 10000", "move",
                limit="4M")
    assert_no_stall([job], 0, "a small mremap")


@pytest.mark.known_bug("long-calls-hold-up-other-threads", shows="an mremap waited", depends_on_timing=True)
def test_a_middling_mremap_overtakes_a_large_one(make_rig):
    job = Actor(make_rig(link="250Mbit"), "job", "fill 32", "thread; repeat; borrow 8 1; sleep 10000", "move",
                limit="4M")
    assert_no_stall([job], 0, "an mremap")


@pytest.mark.timed
def test_small_mremaps_end_during_a_large_one(make_rig):
    job = Actor(make_rig(link="250Mbit"), "job", "fill 32", "thread; move; repeat 1; sleep 1", "sleep 300000",
                limit="4M")
    assert job.do("borrow 1 1", "sleep 300000", "rounds") == 0, "the large one ended first"


@pytest.mark.timed
def test_other_threads_allocate_beside_two_long_mprotects(make_rig):
    """The link needs 2.7 s for each."""
    rig = make_rig(link="250Mbit", cache="192M")
    assert float(rig.run([sys.executable, "-c", PROTECTORS], limit="128M").stdout) < 1


@pytest.mark.parametrize("before, call", [("write", "protect 1"), (f"write; {FLUSH}", "lock")],
                         ids=["mprotect", "mlock"])
@pytest.mark.timed
def test_other_threads_allocate_while_a_call_sends_or_fetches_many_pages(make_rig, before, call):
    rig = make_rig(link="250Mbit", cache="128M")
    job = Actor(rig, "job", "map 48", before, ALLOCATE, call, "read", limit="64M", headroom="64M")
    assert_no_stall([job], 0, "an allocation")


def kill_the_daemon_in_a_fork(rig, script):
    """Returns the job that forks, and a rival for its room on the other host."""
    await_memory(rig)
    job, rival = Actor(rig, "job", "fill 16"), Service(rig, "rival", "take 12", host=1)
    job.tell(script)
    await_child(job)
    rig.kill("host0")
    return job, rival


def test_a_resumed_fork_leaves_the_room_for_repair(make_rig):
    rig = make_rig(hosts=2, donor_mib=128)
    job, rival = kill_the_daemon_in_a_fork(rig, "child")
    rival.do("hoard", "thread; repeat; hoard")
    assert start_host(rig) is None
    assert job.answer() != "no answer" and job.do("failed-children") == 0
    rival.do("rest")
    assert holds_within(10, lambda: sum(loads(rig).values()) <= 2 * 128), loads(rig)


@pytest.mark.timed
def test_other_threads_write_while_a_resumed_fork_waits_for_a_repair(make_rig):
    rig = make_rig(donors=4, link="200Mbit")
    service = Actor(rig, "service", "fill 64", "read", "thread; repeat; write-any; sleep 10000", limit="4M")
    donor = fullest(rig)
    service.tell("child")
    await_child(service)
    rig.kill("host0", donor)
    assert start_host(rig) is None
    service.answer()
    assert_no_stall([service], 0, "a write")


def test_a_fork_gives_a_living_child_or_none_though_its_room_is_taken_while_the_daemon_is_down(make_rig):
    rig = make_rig(hosts=2, donor_mib=128)
    job, rival = kill_the_daemon_in_a_fork(rig, "child; read; exit")
    rival.do("hoard")
    assert start_host(rig) is None
    assert job.answer() == "ENOMEM" or job.do("reap") == 0, "fork returned a child that was killed"


@pytest.mark.known_bug("snapshot-gets-donors-blamed", shows="no node failed", depends_on_timing=True)
@pytest.mark.parametrize("copies", [2, 3])
def test_the_snapshots_of_a_large_writer_leave_its_donors_in_good_standing(make_rig, copies):
    rig = make_rig(donors=9, donor_mib=2560, unbacked=True, cache="128M")
    service = Actor(rig, "service", "fill 480", "thread 2; repeat; write-any", reserve="64M", limit="64M",
                    copies=copies)
    rig.await_health()
    service.do("thread; repeat; sleep 1000000; reap; child; sleep 1000000; exit")
    assert not holds_within(15, lambda: {"DONOR_AILING", "SINGLE_COPY", "THIRD_COPY_MISSING"} & set(problems(rig))), \
        "no node failed, but writes went around a donor"


@pytest.mark.known_bug("snapshot-without-headroom-crawls", shows="the child fetched", depends_on_timing=True)
def test_a_snapshot_without_headroom_ends_and_reads_its_heap_from_the_cache(make_rig):
    rig = make_rig(cache="64M")
    service = Service(rig, "service", "fill 56", "thread; repeat; write-any", reserve="58M")
    before = rig.counter("pages_read")
    assert service.do("child; sleep 2000000; read-any 0 4000; exit", "reap") == 0
    assert (fetched := rig.counter("pages_read") - before) < 400, f"the child fetched {fetched} pages"
