"""A fork waits neither for maintenance, nor at the cost of its process's other threads."""

import sys
import time

import pytest

from local_cluster import execute, wait_until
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
name, _, version = sys.argv[2].partition("@")  # A program that was linked to libc asks for a version.
libc.dlvsym.restype = ctypes.CFUNCTYPE(ctypes.c_int)
function = libc.dlvsym(None, name.encode(), version.encode()) if version else libc[name]
forker = threading.Thread(target=lambda: function(*arguments[name]) or os._exit(0))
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
    os.write(1, b"%d\\n" % (libc.fork() or os._exit(0)))  # In one piece, as several threads may fail together.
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


@pytest.mark.parametrize("function", ["fork", "forkpty", "daemon@GLIBC_2.2.5", "daemon"])
@pytest.mark.timed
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


@pytest.mark.timed
def test_other_threads_allocate_if_the_fork_itself_finds_a_donor_dead(make_rig):
    """The fork's first look comes before a quiet host has missed the donor."""
    rig = make_rig(donors=3)
    program = start_filled(rig, MAPPING_BESIDE_A_FORK.replace("8 << 20", "4096"), 64, "fork")
    rig.cut(["donor1"], ["donor2"])
    time.sleep(3)  # Until heartbeats are rare.
    rig.kill("donor0")
    tell(program, "fork")
    time.sleep(2 * LONGEST_STALL)
    rig.heal()
    longest = float(next_line(program))
    assert longest < LONGEST_STALL, f"an allocation waited {longest:.1f} s"


def test_a_library_may_have_a_daemon_of_its_own(rig, tmp_path):
    execute(["cc", "-shared", "-fPIC", "-o", tmp_path / "own.so", "-xc", "-"],
            input="int daemon = 7; int value(void) { return daemon; }")
    execute(["cc", "-o", tmp_path / "program", "-xc", "-", "-xnone", tmp_path / "own.so"],
            input="int value(void); int main(void) { return value(); }")
    assert rig.run([tmp_path / "program"], check=False).returncode == 7


@pytest.mark.parametrize("script", [FORK_BESIDE_REFUSALS, OVERLAPPING_FORKS], ids=["are refused", "fork too"])
def test_a_fork_with_nowhere_to_copy_fails_beside_threads_that(make_rig, script):
    rig = make_rig(donors=2)
    program = rig.start([sys.executable, "-c", script, 8])
    assert next_line(program) == "ready" and ask(program, "start threads") == "started"
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    assert ask(program, "fork") == "-1"


@pytest.mark.timed
def test_a_fork_does_not_wait_for_a_drain(rig):
    program = start_filled(rig, TIMED_FORK, 128)
    for donor in rig.donors:
        rig.configure(donor, link="100Mbit", inject_link="100Mbit")
    rig.restart(*rig.donors)
    rig.await_health()
    wait_until(lambda: rig.cli("drain", "donor0", "--no-wait", check=False).returncode == 0, what="a drain to begin")
    seconds = float(ask(program, "fork"))
    assert seconds < LONGEST_STALL, f"the fork took {seconds:.1f} s"
