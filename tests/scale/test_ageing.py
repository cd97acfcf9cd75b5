"""The kernel clears accessed bits as it pleases. On Linux 6.18 that can make UFFDIO_MOVE deny a move that it made."""

import ctypes
import os
import re
import time
from pathlib import Path

from crowd import Program, await_warm, finish
from local_cluster import Cluster

SYS_PROCESS_MADVISE = 440
MADV_COLD = 20


def far_ranges(pid):
    """The writable mappings that are under userfaultfd, as an array of iovec."""
    mappings = re.findall(r"^([0-9a-f]+)-([0-9a-f]+) rw.*?^VmFlags:(.*?)$", Path(f"/proc/{pid}/smaps").read_text(),
                          re.DOTALL | re.MULTILINE)
    ranges = [(int(start, 16), int(end, 16) - int(start, 16)) for start, end, flags in mappings if " um " in flags]
    return (ctypes.c_size_t * 2 * len(ranges))(*ranges)


def test_no_dirty_page_is_lost_while_pages_are_aged():
    with Cluster(cache="16M") as cluster, \
            Program(cluster.socket(0), {"limit": "1M"}, "random", size="4M", writes=1) as program:
        await_warm([program])
        ranges, pidfd = far_ranges(program.process.pid), os.pidfd_open(program.process.pid)
        syscall = ctypes.CDLL(None).syscall
        end = time.monotonic() + 5
        while time.monotonic() < end:
            aged = syscall(SYS_PROCESS_MADVISE, pidfd, ranges, ctypes.c_size_t(len(ranges)), MADV_COLD, 0)
            assert aged > 0, cluster.logs()["host0"]
        os.close(pidfd)
        record = finish([program])
        assert record["accesses"] > 0 and record["failed"] == record["wrong_reads"] == 0
