"""All of a program's threads can be stopped, though the evictor stops before one that needs it."""

import os
import signal
import sys

import pytest

from actors import Actor
from fleets import holds_within
from local_cluster import of_each_thread, process_state, wait_until


def test_a_program_stops_if_the_rest_of_its_read_fits_its_headroom(make_rig):
    """The link needs seconds for it."""
    rig = make_rig(link="100Mbit", cache="256M")
    job = Actor(rig, "job", "thread; load 24", limit="4M")
    wait_until(lambda: job.mib() > 1, what="the read to begin")
    os.kill(job.pid, signal.SIGSTOP)
    assert holds_within(30, lambda: os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG)), "it does not stop"
    os.kill(job.pid, signal.SIGCONT)
    wait_until(lambda: job.mib() < 16, what="it to give the overdraft back")


READER = """
import mmap, os, signal, threading
memory, file = mmap.mmap(-1, 48 << 20, mmap.MAP_PRIVATE), os.memfd_create("data")
for offset in range(0, len(memory), 4096):
    os.pwrite(file, b"x", offset)
reader = threading.Thread(target=os.preadv, args=(file, [memory], 0))
reader.start()
while not memory[0]:
    pass
os.kill(os.getpid(), signal.SIGSTOP)
reader.join()
assert set(memory[::4096]) == set(b"x")
"""


def test_a_program_stops_in_a_longer_read_too_and_so_do_farfences_threads(make_rig):
    program = make_rig(link="1Gbit").start([sys.executable, "-c", READER], limit="4M")
    assert holds_within(60, lambda: os.waitid(os.P_PID, program.pid, os.WSTOPPED | os.WNOHANG)), "it does not stop"
    wait_until(lambda: {process_state(thread) for thread in os.listdir(f"/proc/{program.pid}/task")} == {"T"})
    program.send_signal(signal.SIGCONT)
    assert program.wait(60) == 0


@pytest.mark.known_bug("program-in-read-cannot-be-stopped", shows="it does not stop", depends_on_timing=True)
def test_a_program_stops_in_a_read_beside_a_fork(make_rig):
    job = Actor(make_rig(link="1Gbit"), "job", "fill 16", "thread; repeat; load", "thread; repeat; helper", limit="4M")
    for _ in range(4):
        os.kill(job.pid, signal.SIGSTOP)
        stopped = holds_within(6, lambda: os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG))
        os.kill(job.pid, signal.SIGCONT)
        assert stopped, "it does not stop"
        job.do("sleep 200000")


# Ends with 2 if the kernel has no Landlock rules for all threads.
LANDLOCKER = """
import ctypes, mmap, os, threading
libc, memory, file = ctypes.CDLL(None), mmap.mmap(-1, 128 << 20, mmap.MAP_PRIVATE), os.memfd_create("data")
for offset in range(0, len(memory), 4096):
    os.pwrite(file, b"x", offset)
threading.Thread(target=os.preadv, args=(file, [memory], 0)).start()
while not memory[0]:
    pass
os._exit(-2 * libc.syscall(446, libc.syscall(444, (1).to_bytes(8, "little"), 8, 0), 8))
"""


@pytest.mark.known_bug("program-in-read-cannot-be-stopped", shows="it hangs", depends_on_timing=True)
def test_landlock_rules_for_all_threads_are_taken_during_a_longer_read(make_rig):
    program = make_rig(link="1Gbit").start([sys.executable, "-c", LANDLOCKER], limit="4M")
    assert holds_within(6, lambda: program.poll() is not None), "it hangs"
    if program.returncode == 2:
        pytest.skip("needs Linux 7.0 with Landlock")
    assert program.returncode == 0


@pytest.mark.known_bug("killed-program-is-not-reaped-while-traced", shows="it cannot be reaped", depends_on_timing=True)
def test_a_program_that_is_killed_as_it_stops_can_be_reaped_while_the_daemon_is_paused(make_rig):
    rig = make_rig(link="100Mbit")
    program = rig.start([sys.executable, "-c", READER], limit="4M")

    def is_traced():
        return any("TracerPid:\t0\n" not in status for status in of_each_thread(program.pid, "status").values())

    holds_within(20, is_traced)
    rig.pause("host0")
    program.kill()
    is_reaped = holds_within(3, lambda: program.poll() is not None)
    rig.resume("host0")
    assert is_reaped, "it cannot be reaped"
