"""A fork waits neither for maintenance, nor at the cost of its process's other threads."""

import sys

import pytest

from local_cluster import wait_until
from runs import ask, next_line, tell
from donors.test_ailing import LONGEST_STALL

FILL = """
import ctypes, mmap, os, sys, threading, time
memory = mmap.mmap(-1, int(sys.argv[1]) << 20, flags=mmap.MAP_PRIVATE)
for page in range(0, len(memory), mmap.PAGESIZE):
    memory[page] = 1
print("ready", flush=True)
input()
"""

TIMED_FORK = FILL + """
began = time.monotonic()
if os.fork() == 0:
    os._exit(0)
print(time.monotonic() - began, flush=True)
"""

# Unlike os.fork, a call through ctypes lets the interpreter's other threads run.
MAPPING_BESIDE_A_FORK = FILL + """
libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
arguments = {"fork": (), "forkpty": (ctypes.byref(ctypes.c_int()), None, None, None), "daemon": (1, 1)}
forker = threading.Thread(target=lambda: libc[sys.argv[2]](*arguments[sys.argv[2]]) or os._exit(0))
longest, last = 0, time.monotonic()
forker.start()
while True:
    ended = not forker.is_alive()
    mmap.mmap(-1, 8 << 20, flags=mmap.MAP_PRIVATE).close()
    libc.free(ctypes.c_void_p(libc.malloc(1 << 16)))
    longest, last = max(longest, time.monotonic() - last), time.monotonic()
    if ended:
        break
print(longest, flush=True)
input()
"""


# Each allocation is refused only after a while, and the fork's looks at the repair queue behind them.
FORK_BESIDE_REFUSALS = FILL + """
libc = ctypes.CDLL(None)
def allocate():
    while True:
        libc.mmap(None, 16 << 20, mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
threads = [threading.Thread(target=lambda: (go.wait(), allocate()), daemon=True) for _ in range(8)]
go = threading.Event()
for thread in threads:
    thread.start()
print("started", flush=True)
input()
go.set()
print(libc.fork() or os._exit(0), flush=True)
os._exit(0)
"""


OVERLAPPING_FORKS = FILL + """
libc = ctypes.CDLL(None)
def fork():
    print(libc.fork() or os._exit(0), flush=True)
    os._exit(0)
go = threading.Semaphore(0)
for _ in range(40):
    threading.Thread(target=lambda: go.acquire() and fork()).start()
print("started", flush=True)
input()
while True:
    go.release()
    time.sleep(2)
"""


def start_filled(rig, script, mib, *words):
    program = rig.start([sys.executable, "-c", script, mib, *words], limit="16M")
    assert next_line(program) == "ready"
    return program


@pytest.mark.parametrize("function", [
    "fork", "forkpty",
    pytest.param("daemon", marks=pytest.mark.known_bug("daemon-holds-up-allocations", shows="an allocation waited"))])
def test_other_threads_allocate_while_a_fork_waits_for_repair(make_rig, function):
    rig = make_rig(donors=3)
    program = start_filled(rig, MAPPING_BESIDE_A_FORK, 64, function)
    rig.cut(["donor1"], ["donor2"])
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    rig.outlast_grace()
    tell(program, "fork")
    rig.wait_for(lambda status: "for a fork" in str(status["problems"]))
    longest = float(next_line(program))
    assert longest < LONGEST_STALL, f"an allocation waited {longest:.1f} s"


@pytest.mark.parametrize("script", [FORK_BESIDE_REFUSALS, OVERLAPPING_FORKS], ids=["are refused", "fork too"])
def test_a_fork_with_nowhere_to_copy_fails_beside_threads_that(make_rig, script):
    rig = make_rig(donors=2)
    program = rig.start([sys.executable, "-c", script, 8])
    assert next_line(program) == "ready" and ask(program, "start threads") == "started"
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    assert ask(program, "fork") == "-1"


def test_a_fork_does_not_wait_for_a_drain(rig):
    program = start_filled(rig, TIMED_FORK, 128)
    for donor in rig.donors:
        rig.configure(donor, link="100Mbit", inject_link="100Mbit")
    rig.restart(*rig.donors)
    rig.await_health()
    wait_until(lambda: rig.cli("drain", "donor0", "--no-wait", check=False).returncode == 0, what="a drain to begin")
    seconds = float(ask(program, "fork"))
    assert seconds < LONGEST_STALL, f"the fork took {seconds:.1f} s"
