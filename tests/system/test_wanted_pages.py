"""A page that is wanted while it leaves comes back, whatever the evictor is waiting for."""

import os
import sys

import pytest

from local_cluster import evictors_of, wait_until
from test_library import LIBRARY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

MBIND = 237

# One thread fills far more than the cache holds. When asked, the other changes the pages that have gone so far.
PROGRAM = f"""
import ctypes, threading
library, address, pages, filled = ctypes.CDLL({str(LIBRARY)!r}), ctypes.c_void_p(), 8192, []
assert library.farfence_attach(None) == 0
assert library.farfence_allocate(ctypes.c_size_t(pages << 12), ctypes.byref(address)) == 0
start = address.value
block = memoryview((ctypes.c_char * (pages << 12)).from_address(start)).cast("B")
def fill():
    for page in range(pages):
        ctypes.memset(start + (page << 12), 1 + page % 100, 4096)
        filled.append(page)
filler = threading.Thread(target=fill)
print("ready", flush=True)
input()
filler.start()
input()
candidates = filled.copy()
with open("/proc/self/pagemap", "rb") as pagemap:
    pagemap.seek((start >> 12) * 8)
    entries = memoryview(pagemap.read(pages * 8)).cast("Q")
gone = set(page for page in candidates if entries[page] >> 63 == 0)
for page in gone:
    assert block[page << 12] == 1 + page % 100
    block[page << 12] += 100
print(len(gone), flush=True)
filler.join()
assert all(block[page << 12] == 1 + page % 100 + 100 * (page in gone) for page in range(pages))
"""


@pytest.mark.parametrize("wait", ["spin", "sleep"])
def test_while_the_evictor_is_stuck_in_the_test_for_holders(make_cluster, wait):
    cluster = make_cluster(cache="32M")
    program = cluster.start([sys.executable, "-c", PROGRAM], limit="8M", wait=wait, heap="local")
    assert program.stdout.readline() == "ready\n"
    evictor = evictors_of(program.pid)[0]
    tracer = cluster.spawn(["strace", "-qq", "-etrace=mbind", "-einject=mbind:delay_enter=600s", "-p", evictor.name])
    wait_until(lambda: f"TracerPid:\t{tracer.pid}" in (evictor / "status").read_text(), what="the tracer")
    print(file=program.stdin, flush=True)
    wait_until(lambda: (evictor / "syscall").read_text().startswith(f"{MBIND} "), what="the evictor's first test")
    print(file=program.stdin, flush=True)
    assert int(program.stdout.readline()) > 0
    assert (evictor / "syscall").read_text().startswith(f"{MBIND} ")
    tracer.kill()
    assert program.wait(timeout=60) == 0
