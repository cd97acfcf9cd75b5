"""Programs with uncommon habits behave as they do natively."""

import os
import signal
import sys
import time

import pytest

from actors import Actor
from fleets import holds_within
from local_cluster import is_in_a_call, wait_until, waits_for_a_page
from record import CLIENTS, PATIENCE, await_ok
from runs import tell

HABITS = CLIENTS / "habits"
FREER = """
import ctypes
mimalloc, blocks = ctypes.CDLL("libmimalloc.so.2"), set()
mimalloc.mi_malloc.restype = ctypes.c_void_p
for _ in range(5000):
    blocks.add(block := mimalloc.mi_malloc(100))
    mimalloc.mi_cfree(ctypes.c_void_p(block))
print(mimalloc.mi_version(), len(blocks))
"""


@pytest.mark.known_bug("program-in-read-cannot-be-stopped", shows="it does not stop", depends_on_timing=True)
def test_a_program_stops_though_a_thread_is_reading_into_far_memory(make_rig):
    rig = make_rig(link="1Gbit")
    job = Actor(rig, "job", "fill 64", "thread; repeat; load", limit="16M")
    for _ in range(20):
        time.sleep(0.2)
        os.kill(job.pid, signal.SIGSTOP)
        assert holds_within(4, lambda: os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG)), "it does not stop"
        os.kill(job.pid, signal.SIGCONT)


def test_sigterm_ends_a_process_whose_memory_call_waits_for_its_far_stack(rig):
    """Each has another part of its stack in the cache, so that some first miss it inside the call."""
    programs = [rig.start([HABITS, "map-on-a-far-stack", cached], attach="late")
                for cached in range(256, 4096, 256)]
    for program in programs:
        await_ok(program, "a coroutine to start")
    rig.kill("host0", signal_number=signal.SIGTERM)
    for program in programs:
        tell(program, "")
    wait_until(lambda: all(waits_for_a_page(program.pid) or is_in_a_call(program.pid) for program in programs),
               what="each to wait for the daemon")
    for program in programs:
        program.terminate()
    assert holds_within(4, lambda: all(program.poll() for program in programs)), "some outlive SIGTERM"


@pytest.mark.parametrize("restarts", [False, True])
def test_a_child_lives_though_its_fork_waits_long_for_a_supervisor(rig, restarts):
    program = rig.start([HABITS, "fork-under-slow-supervisor"], attach="late", limit="2M")
    await_ok(program, "the fork")
    time.sleep(1.5)  # Longer than the daemon lets an ordinary fork starve a thread.
    if restarts:
        rig.restart("host0")
    program.communicate("\n", timeout=PATIENCE)
    assert program.returncode == 0


@pytest.mark.known_bug("fork-hangs-under-own-supervisor", shows="it hangs")
def test_a_fork_ends_though_its_supervisor_writes_after_a_restart(rig):
    program = rig.start([HABITS, "fork-under-slow-supervisor"], attach="late")
    await_ok(program, "the fork")
    rig.restart("host0")
    tell(program, "log this")
    assert holds_within(6, lambda: program.poll() is not None), "it hangs"


@pytest.mark.parametrize("commit, kind", [("map", "own"), ("touch", "own"), ("map", "wordy")])
def test_a_fork_ends_though_a_supervising_thread_writes_to_far_memory(rig, commit, kind):
    """A wordy one takes a new page for the call by which the child starts its evictor."""
    program = rig.start([HABITS, f"fork-under-{kind}-supervisor"], attach="late", commit=commit)
    assert holds_within(6, lambda: program.poll() is not None), "it hangs"
    assert program.returncode == 0


@pytest.mark.known_bug("mi-cfree-leaks", shows="no block was used again")
def test_the_checked_free_of_mimalloc_2_0_frees(rig):
    version, blocks = map(int, rig.run([sys.executable, "-c", FREER], attach="late").stdout.split())
    if version >= 210:
        pytest.skip("this machine has a later mimalloc")
    assert blocks < 5000, "no block was used again"
