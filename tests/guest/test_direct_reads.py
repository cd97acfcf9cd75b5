"""A direct read from NFS holds its pages without pinning them. One that left meanwhile would miss the data."""

import contextlib
import os
import sys

import pytest

from local_cluster import MiB, execute

# Sweeps while its read waits for the server. Prints whether the data came.
READER = """import mmap, os, sys, threading
file, buffer = os.open(sys.argv[1], os.O_DIRECT), mmap.mmap(-1, 2**18, mmap.MAP_PRIVATE)
buffer.write(b"-" * 2**18)
reader = threading.Thread(target=os.preadv, args=(file, [buffer], 0))
input("opened\\n")
reader.start()
other = mmap.mmap(-1, 2**23, mmap.MAP_PRIVATE)
for sweep in range(1, 7):
    other[::4096] = bytes([sweep]) * 2**11
print(reader.is_alive(), flush=True)
reader.join()
print(buffer[:].count(b"n") == 2**18)
"""


def shell(script):
    execute(["sh", "-ec", script], timeout=280)


@contextlib.contextmanager
def server_cut_off():
    shell("tc qdisc add dev lo clsact;"
          "tc filter add dev lo egress protocol ip flower ip_proto tcp dst_port 2049 action drop")
    try:
        yield
    finally:
        shell("tc qdisc delete dev lo clsact")


@pytest.fixture
def export(tmp_path):
    shell(f"mount -t tmpfs none {tmp_path}; exportfs -o fsid=0,no_root_squash 127.0.0.1:{tmp_path}")
    (tmp_path / "file").write_bytes(b"n" * MiB)
    yield
    shell(f"exportfs -u 127.0.0.1:{tmp_path}; umount --lazy {tmp_path}")


@pytest.mark.parametrize("in_sight", [True, False], ids=["mount in sight", "out of sight"])
def test_a_direct_read_from_nfs_survives_a_sweep(cluster, export, in_sight):
    enter = [] if in_sight else ["nsenter", f"--mount=/proc/{os.getpid()}/ns/mnt"]
    script = 'mount -t nfs4 127.0.0.1:/ /mnt; exec "$@" 9</mnt/file'
    reader = cluster.spawn(["unshare", "--mount", "sh", "-ec", script, "sh", *enter,
                            *cluster.prefix(limit="4M", attach="at-once"),
                            sys.executable, "-c", READER, "/dev/fd/9"])
    assert reader.stdout.readline() == "opened\n"
    with server_cut_off():
        print(file=reader.stdin, flush=True)
        assert reader.stdout.readline() == "True\n", "the read did not wait"
    assert reader.stdout.readline() == "True\n", "the read was lost"
