"""A signal ends a program that waits for the host daemon, wherever it waits."""

import signal
import sys
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, is_in_a_call, wait_until, waits_for_a_page
from test_library import python

PRELUDE = """
import signal, threading
libc = ctypes.CDLL(None)
start, stretch = ctypes.c_void_p(address.value + size // 2), ctypes.c_size_t(1 << 20)
"""
PAUSE = """
print("ready")
input()
"""


def start_without_daemon(cluster, source, prefix=(), setup=""):
    program = cluster.spawn([*prefix, *python(PRELUDE + setup + PAUSE + source)], env=cluster.env())
    assert program.stdout.readline() == "ready\n"
    cluster.kill("host0")
    print(file=program.stdin, flush=True)
    return program


def assert_sigterm_ends(program):
    program.terminate()
    assert program.wait(timeout=10) == -signal.SIGTERM


@pytest.mark.parametrize("call", ["mlock(start, stretch)", "madvise(start, stretch, 22)"], ids=["mlock", "populate"])
def test_inside_a_memory_call_that_needs_pages(cluster, call):
    program = start_without_daemon(cluster, f"libc.{call}", cluster.prefix(limit="8M", heap="local"))
    wait_until(lambda: is_in_a_call(program.pid))
    assert_sigterm_ends(program)


def test_inside_a_fixed_mmap_over_a_local_mapping(cluster):
    setup = """
from mmap import MAP_ANONYMOUS, MAP_PRIVATE, MAP_SHARED, PROT_READ
def map_over(sharing, fixed=0x10):
    assert libc.mmap(address, ctypes.c_size_t(4096), PROT_READ, sharing | MAP_ANONYMOUS | fixed, -1, None) != -1
map_over(MAP_SHARED)
"""
    program = start_without_daemon(cluster, "map_over(MAP_PRIVATE)", cluster.prefix(limit="8M", heap="local"), setup)
    wait_until(lambda: is_in_a_call(program.pid))
    assert_sigterm_ends(program)


def test_inside_a_locked_mmap(cluster):
    setup = "assert libc.munmap(address, ctypes.c_size_t(4096)) == 0"
    program = start_without_daemon(cluster, """
from mmap import MAP_ANONYMOUS, MAP_PRIVATE, PROT_READ, PROT_WRITE
MAP_FIXED, MAP_LOCKED = 0x10, 0x2000
flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_LOCKED
libc.mmap(address, ctypes.c_size_t(4096), PROT_READ | PROT_WRITE, flags, -1, None)
""", cluster.prefix(limit="8M", heap="local"), setup)
    wait_until(lambda: is_in_a_call(program.pid))
    assert_sigterm_ends(program)


def test_while_an_allocation_stores_its_result_in_an_absent_page(cluster):
    setup = "assert library.farfence_allocate(stretch, ctypes.byref(start)) == 0"
    program = start_without_daemon(cluster, "library.farfence_allocate(ctypes.c_size_t(4096), start)", setup=setup)
    wait_until(lambda: waits_for_a_page(program.pid))
    assert_sigterm_ends(program)


def test_behind_a_thread_that_blocks_signals(cluster):
    program = start_without_daemon(cluster, """
def allocate():
    library.farfence_allocate(ctypes.c_size_t(size), ctypes.byref(ctypes.c_void_p()))
def work():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    print(threading.get_native_id())
    allocate()
threading.Thread(target=work).start()
input()
allocate()
""")
    worker = int(program.stdout.readline())
    wait_until(lambda: is_in_a_call(worker))
    print(file=program.stdin, flush=True)
    wait_until(lambda: is_in_a_call(program.pid))
    assert_sigterm_ends(program)


def start_waiting(cluster, manner):
    program = cluster.start(["prlimit", "--core=0", BUILD / "tests/programs/ending", manner], reserve="8M")
    assert program.stdout.readline() == "ready\n"
    cluster.kill("host0")
    print(file=program.stdin, flush=True)
    worker = int(program.stdout.readline())
    wait_until(lambda: is_in_a_call(worker))
    return program


def test_by_a_handler_that_raises_the_signal_again(cluster):
    """As Go's runtime does."""
    assert_sigterm_ends(start_waiting(cluster, "handler"))


def test_a_watchdog_ends_an_inline_call_but_a_blocked_signal_does_not(cluster):
    program = start_waiting(cluster, "inline")
    program.send_signal(signal.SIGUSR1)  # Of the two, the kernel would deliver this first.
    program.send_signal(signal.SIGALRM)
    assert program.wait(timeout=10) == -signal.SIGALRM


def test_while_it_attaches_to_a_paused_daemon(cluster):
    cluster.pause("host0")
    try:
        program = cluster.spawn(python(""), env=cluster.env())
        wait_until(lambda: is_in_a_call(program.pid))
        assert_sigterm_ends(program)
    finally:
        cluster.resume("host0")


def test_while_the_kernel_tells_a_paused_daemon_of_a_fork(cluster):
    source = "import os\nprint('ready')\nwhile True: os.waitpid(os.fork() or os._exit(0), 0)"
    program = cluster.start([sys.executable, "-u", "-c", source], attach="at-once")
    assert program.stdout.readline() == "ready\n"

    def pause_catches_it():
        cluster.resume("host0")
        time.sleep(0.01)
        cluster.pause("host0")
        time.sleep(0.01)
        return "event_wait" in Path(f"/proc/{program.pid}/wchan").read_text()

    try:
        if not any(pause_catches_it() for _ in range(1000)):
            pytest.skip("no pause came at the right moment")
        assert_sigterm_ends(program)
    finally:
        cluster.resume("host0")
