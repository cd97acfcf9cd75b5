"""What a process tells the daemon in order to wait less. Nothing may depend on it."""

import os

from local_cluster import wait_until


def test_false_requests_cost_only_time(rig):
    rig.recorder().do("work")
    before = os.sched_getscheduler(os.getpid()), os.sched_getaffinity(os.getpid())
    rig.neighbour("meddle", 16, limit="2M")
    wait_until(lambda: any(partition["misses"] > 5000 for partition in rig.partitions("meddle")))
    assert (os.sched_getscheduler(os.getpid()), os.sched_getaffinity(os.getpid())) == before
    rig.verify()
