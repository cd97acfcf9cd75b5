"""A job's scan has its pages tested for holders by the block. Real kernels and holders attack that test."""

import os
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, execute
from test_kernels import MOUNT, SERVER

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

KERNELS = [pytest.param(series, marks=pytest.mark.guest(series, modules=["nfsd", "nfsv4"]))
           for series in ("6.12", "6.18")]

# Reads wait for the server, scattered over memory that is then rewritten in order.
SCANNER = """import mmap, os, sys, threading, time
SIZE, READS = 48 << 20, range(17 << 20, 40 << 20, (7 << 20) + 4096)
file, memory = os.open(sys.argv[1], os.O_DIRECT), mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
input("opened\\n")
readers = []
for offset in range(0, SIZE, 4096):
    memory[offset] = 0  # Zeros need no sealing, which is slow here.
    if offset in READS:
        readers.append(threading.Thread(target=os.preadv, args=(file, [memoryview(memory)[offset:offset + 4096]], 0)))
        readers[-1].start()
        while "nfs_file_direct_read" not in open(f"/proc/{readers[-1].native_id}/stack").readline():
            time.sleep(0.01)
for offset in range(0, SIZE, 4096):
    if offset not in READS:
        memory[offset] = 0
print("swept", flush=True)
for reader in readers:
    reader.join()
print(all(memory[offset:offset + 4096] == b"n" * 4096 for offset in READS))
"""


def huge_pages_made():
    return int(dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())["thp_collapse_alloc"])


@pytest.mark.parametrize("series", KERNELS)
def test_held_pages_stay(make_cluster, series):
    execute(["sh", "-ec", "mkswap /dev/vda; swapon /dev/vda"])
    for setting, cases in [("never", "Blocks.One*:Blocks.AHeldPageStays"), ("madvise", "Blocks.One*"),
                           ("always", "Blocks.*-*PartOfAHugePage*")]:
        Path("/sys/kernel/mm/transparent_hugepage/enabled").write_text(setting)
        execute([BUILD / "tests/client_test", f"--gtest_filter={cases}"], timeout=200)

    cluster = make_cluster(donors=2, donor_size="256M", cache="48M", latency="0", link="0")
    execute(["sh", "-ec", MOUNT])
    reader = cluster.start([sys.executable, "-c", SCANNER, "/mnt/file"], limit="24M")
    assert reader.stdout.readline() == "opened\n"
    execute(["ip", "address", "delete", f"{SERVER}/32", "dev", "lo"])
    before = huge_pages_made()
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "swept\n"
    assert huge_pages_made() > before, "no block was tested"
    execute(["ip", "address", "add", SERVER, "dev", "lo"])
    assert reader.stdout.readline() == "True\n", "a read was lost"
