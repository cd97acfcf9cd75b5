"""A fork first writes back the changed pages that its program may not read."""

import sys

from runs import ask, next_line

FORKER = """
import ctypes, mmap, os
size = 32 << 20
block = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
ctypes.memset(start, 7, size)
assert ctypes.CDLL(None).mprotect(start, size, 0) == 0
print("ready", flush=True)
input()
try:
    os.fork() or os._exit(0)
    print("forked", flush=True)
except OSError:
    print("refused", flush=True)
"""


def test_a_fork_with_closed_pages_is_refused_while_no_write_can_leave(make_rig):
    rig = make_rig(donors=2, cache="256M")
    program = rig.start([sys.executable, "-c", FORKER], reserve="128M")
    assert next_line(program) == "ready"
    rig.kill("donor0")
    assert ask(program, "fork") == "refused"
