"""A fork first writes back the changed pages that its program may not read."""

import sys

from runs import ask, next_line

CLOSER = """
import ctypes, mmap, os
size = 32 << 20
block = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
ctypes.memset(start, 7, size)
assert ctypes.CDLL(None).mprotect(start, size, 0) == 0
print("ready", flush=True)
input()
"""
FORKER = CLOSER + """
try:
    os.fork() or os._exit(0)
    print("forked", flush=True)
except OSError:
    print("refused", flush=True)
"""
# Prints how long the fork took, and the longest allocation of another thread. These calls release Python's lock.
BESIDE_AN_ALLOCATOR = CLOSER + """
import threading, time
libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
def timed(call):
    began = time.monotonic()
    call()
    return time.monotonic() - began
waits, has_forked = [], threading.Event()
def allocate():
    while not has_forked.wait(0.01):
        waits.append(timed(lambda: libc.free(ctypes.c_void_p(libc.malloc(1 << 16)))))
(allocator := threading.Thread(target=allocate)).start()
of_fork = timed(lambda: libc.fork() or libc._exit(0))
has_forked.set()
allocator.join()
print(of_fork, max(waits), flush=True)
"""


def test_a_fork_with_closed_pages_is_refused_while_no_write_can_leave(make_rig):
    rig = make_rig(donors=2, cache="256M")
    program = rig.start([sys.executable, "-c", FORKER], reserve="128M")
    assert next_line(program) == "ready"
    rig.kill("donor0")
    assert ask(program, "fork") == "refused"


def test_other_threads_allocate_while_closed_pages_leave_for_a_fork(make_rig):
    """The write-back takes over six seconds."""
    rig = make_rig(donors=2, cache="256M")
    program = rig.start([sys.executable, "-c", BESIDE_AN_ALLOCATOR], reserve="128M", paging_rate="40Mbit")
    assert next_line(program) == "ready"
    of_fork, of_malloc = map(float, ask(program, "fork").split())
    assert of_fork > 2 and of_malloc < of_fork / 2
