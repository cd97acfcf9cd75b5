"""What a debugger can do to resident far memory through /proc/PID/mem."""

import sys

import pytest

from local_cluster import execute

WRITE_THROUGH_PROC = """
import ctypes, mmap, os, sys
heap = mmap.mmap(-1, 16 << 20, flags=mmap.MAP_PRIVATE)
heap.write(b"x" * len(heap))
if sys.argv[1] == "child" and os.fork() != 0:
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
memory, address = os.open("/proc/self/mem", os.O_RDWR), ctypes.addressof(ctypes.c_char.from_buffer(heap))
assert os.pread(memory, 1, address) == b"x"
try:
    os.pwrite(memory, b"y", address)
except OSError as error:
    sys.exit(f"the write failed: {error}")
assert heap[:2] == b"yx"
"""


@pytest.mark.parametrize("process", [
    "parent",
    # A page that the child evicts and takes back in that moment is writable.
    pytest.param("child", marks=pytest.mark.known_bug("debugger-cannot-write-in-a-child",
                                                      shows="the write failed", depends_on_timing=True))])
def test_it_can_write_a_page_that_the_program_has_written(rig, process):
    ended = execute([*rig.prefix(reserve="32M"), sys.executable, "-c", WRITE_THROUGH_PROC, process], check=False)
    assert ended.returncode == 0, ended.stderr
