"""The threads of idle priority that wake a program's own. Nothing may depend on them."""

import ctypes
import os
from pathlib import Path

from local_cluster import wait_until

PTRACE_SEIZE = 0x4206
WAIT_FOR_THREADS = 0x40000000


def idle_threads(process):
    return [tid for tid in map(int, os.listdir(f"/proc/{process.pid}/task"))
            if os.sched_getscheduler(tid) == os.SCHED_IDLE]


def test_a_program_does_not_end_at_idle_priority(larger_share, rig):
    """On a busy machine that would take minutes. A traced thread lingers, so its priority can be seen."""
    process = rig.neighbour("dirty", 16, limit="2M")
    keeper = wait_until(lambda: idle_threads(process))[0]
    assert Path(f"/proc/{keeper}/comm").read_text() == "farfence-keep\n"
    assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, keeper, None, None) == 0
    process.kill()
    try:
        wait_until(lambda: os.sched_getscheduler(keeper) == os.SCHED_OTHER)
    finally:
        os.waitpid(keeper, WAIT_FOR_THREADS)


def test_false_keepers_cost_only_time(rig):
    rig.recorder().do("work")
    before = os.sched_getscheduler(os.getpid()), os.sched_getaffinity(os.getpid())
    rig.neighbour("meddle", 16, limit="2M")
    wait_until(lambda: any(partition["misses"] > 5000 for partition in rig.partitions("meddle")))
    assert (os.sched_getscheduler(os.getpid()), os.sched_getaffinity(os.getpid())) == before
    rig.verify()
