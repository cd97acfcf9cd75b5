"""A direct read from NFS waits for its server during each call that could part its pages from it."""

import os
import sys

import pytest

from local_cluster import execute
from test_kernels import MOUNT, SERVER

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# Each read fills half a page. Prints the calls whose reads were lost.
READER = """import ctypes, mmap, os, sys, threading, time
HALF, MADV_FREE, MADV_WIPEONFORK, MAP_STACK = 2048, 8, 18, 0x20000
libc, file = ctypes.CDLL(None), os.open(sys.argv[1], os.O_DIRECT)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
at = ctypes.c_void_p
def map_memory(size, flags=0):
    return libc.mmap(None, size, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | flags, -1, 0)
def free(start, size):
    assert libc.madvise(at(start), size, MADV_FREE) == 0
    return start
def fork_with(advice):
    def fork(start, size):
        assert libc.madvise(at(start), size, advice) == 0
        if os.fork() == 0:
            os._exit(0)
        os.wait()
        return start
    return fork
def move_over(flags):
    def move(start, size):
        moved = libc.mremap(at(start), size, size, 3, at(map_memory(size, flags)))
        return start if moved == -1 else moved
    return move
def begin(call, size):
    start = map_memory(size)
    ctypes.memset(start, 1, size)
    reader = threading.Thread(target=libc.pread, args=(file, at(start), HALF, 0))
    reader.start()
    while "nfs_file_direct_read" not in open(f"/proc/{reader.native_id}/stack").readline():
        time.sleep(0.01)
    start = call(start, size)
    ctypes.memset(start + HALF, 2, HALF)
    return reader, start
input("opened\\n")
reads = {"short free": begin(free, 1 << 14), "long free": begin(free, 4 << 20),
         "dontfork": begin(fork_with(mmap.MADV_DONTFORK), 1 << 14),
         "wipeonfork": begin(fork_with(MADV_WIPEONFORK), 1 << 14),
         "over far": begin(move_over(0), 6 << 20), "over local": begin(move_over(MAP_STACK), 1 << 14)}
print("called", flush=True)
for reader, _ in reads.values():
    reader.join()
print([name for name, (_, start) in reads.items() if ctypes.string_at(start, HALF) != b"n" * HALF])
"""


@pytest.mark.guest("6.12", modules=["nfsd", "nfsv4"])
def test_each_read_arrives(make_cluster):
    cluster = make_cluster(donors=2, donor_size="256M", cache="32M", latency="0", link="0")
    execute(["sh", "-ec", MOUNT])
    reader = cluster.start([sys.executable, "-c", READER, "/mnt/file"], attach="at-once", limit="4M")
    assert reader.stdout.readline() == "opened\n"
    execute(["ip", "address", "delete", f"{SERVER}/32", "dev", "lo"])
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "called\n"
    execute(["ip", "address", "add", SERVER, "dev", "lo"])
    assert reader.stdout.readline() == "[]\n", "these reads were lost"
