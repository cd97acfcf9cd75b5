"""`explain` finds each bottleneck. Every cause goes on until it does, and dwarfs all other waits."""

import contextlib
import ctypes
import json
import os
import re
import sys
import time

import pytest

from local_cluster import of_each_thread, wait_until

WRITER = [sys.executable, "-Sc", """import random
heap = bytearray(b"1") * (12 << 20)
print(flush=True)
while True:
    heap[random.randrange(len(heap))] = 2"""]
STALL_SECONDS = 0.4


def start_service(cluster):
    service = cluster.start(WRITER, name="service", reserve="6M", limit="6M")
    service.stdout.readline()
    return service


def await_verdict(cluster, verdict, cause=lambda: None):
    def is_given():
        cause()
        print(said := cluster.cli("explain", "service", check=False).stdout)
        return re.search("It waits most for " + verdict, said)
    wait_until(is_given, timeout=60, what=verdict)


def stall(cluster, *nodes):
    for node in nodes:
        cluster.pause(node)
    time.sleep(STALL_SECONDS)
    for node in nodes:
        cluster.resume(node)


def stall_evictors(pid):
    ptrace, seize, interrupt, detach, of_threads = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17, 0x40000000
    threads = [int(thread.name) for thread, name in of_each_thread(pid, "comm").items() if "farfence" in name]
    seized = [thread for thread in threads if ptrace(seize, thread, None, None) == 0]
    for thread in seized:
        ptrace(interrupt, thread, None, None)
        with contextlib.suppress(ChildProcessError):
            os.waitpid(thread, of_threads)
    time.sleep(STALL_SECONDS)
    for thread in seized:
        ptrace(detach, thread, None, None)


@pytest.mark.timed
def test_a_slow_link(make_cluster):
    cluster = make_cluster(cache="64M", latency="10ms")
    start_service(cluster)
    await_verdict(cluster, r"the link\. The link was used by service \(100%\)\.\n.* the delay is in the network")
    metrics = cluster.cli("metrics", "--once").stdout
    for series in ('host_service_wait_seconds_total{cause="link",host="host0"}',
                   'host_saturated_seconds_total{host="host0",part="link-out"}',
                   'host_saturated_seconds_total{host="host0",part="bulk-service"}',
                   'partition_service_processes{host="host0",partition="service"}'):
        assert float(re.search(re.escape(series) + " (.*)", metrics)[1]) > 0, series


@pytest.mark.timed
def test_stalling_donors(cluster):
    start_service(cluster)
    cluster.wait_for(lambda status: any(donor["saturated_seconds"]["urgent"] > 0 for donor in status["donors"]))
    await_verdict(cluster, r"a donor\. It waited for donor\d", lambda: stall(cluster, "donor0", "donor1", "donor2"))


@pytest.mark.timed
def test_stalling_workers(make_cluster):
    cluster = make_cluster(cache="64M", latency="1ms")
    start_service(cluster)
    await_verdict(cluster, r"a worker.* service \(100%\)\.\n.* lacks processor time", lambda: stall(cluster, "host0"))


@pytest.mark.timed
def test_a_daemon_that_stands_still_knows_it(cluster):
    start_service(cluster)

    def is_noticed():
        stall(cluster, "host0")
        waits = json.loads(cluster.cli("explain", "service", "--json").stdout)["waits"]
        return waits and waits["daemon_still_seconds"] > 0.1 * waits["seconds"]
    wait_until(is_noticed, timeout=60)


@pytest.mark.timed
def test_frames_that_do_not_come_free(cluster):
    service = start_service(cluster)
    await_verdict(cluster, "a free frame", lambda: stall_evictors(service.pid))

    def is_in_miss_times():
        stall_evictors(service.pid)
        return sum(cluster.partitions("service")[0]["miss_counts"][-2:]) > 0  # Those over 100 ms.
    wait_until(is_in_miss_times)


@pytest.mark.timed
def test_a_crowded_core(cluster):
    crowd = "for i in 1 2 3 4 5 6 7 8; do while :; do :; done & done; wait"
    cluster.start(["nice", "taskset", "-c", max(os.sched_getaffinity(0)), "sh", "-c", crowd], name="service",
                  attach="at-once")
    await_verdict(cluster, r"a core\. The cores were used by.*\nIt may use only 1 of")
    assert json.loads(cluster.cli("explain", "service", "--json").stdout)["waits"]["saturation"]["cores"] > 0
