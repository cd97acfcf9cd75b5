"""The daemons' share of the processors. tests/scale/crowded_host.py measures what it gains."""

import collections
import os
import re
import subprocess
from pathlib import Path

import pytest

from cgroups import CpuCgroup, made_or_skipped
from holder import Holder
from local_cluster import FARFENCE, counters_of, farfence, of_each_thread, read_unless_gone, wait_until
from polling_cluster import PollingCluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or os.nice(0) != 0, reason="needs root, at nice 0")


def nice_values(pid):
    values = collections.defaultdict(set)
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            values[(thread / "comm").read_text().strip()].add(os.getpriority(os.PRIO_PROCESS, int(thread.name)))
        except (FileNotFoundError, ProcessLookupError):
            pass
    return values


def test_urgent_threads_come_first_and_bulk_ones_last(cluster):
    Holder(cluster).check()
    host, donor = nice_values(cluster.pid("host0")), nice_values(cluster.pid("donor0"))
    assert [host[name] for name in ("urgent", "fleet", "door")] == [{-20}, {-10}, {-10}] and 0 in host["bulk"]
    assert [donor[name] for name in ("donor-urgent", "farfence", "donor-bulk")] == [{-20}, {-15, -10}, {-9}]


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="needs a kernel that groups by session")
@pytest.mark.parametrize("cores, nice", [(2, 0), (4, -5), (12, -10)])
def test_the_daemons_sessions_weigh_more_on_more_cores_and_their_starters_does_not(make_cluster, cores, nice):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < cores:
        pytest.skip(f"needs {cores} cores")
    before = Path("/proc/self/autogroup").read_text()
    os.sched_setaffinity(0, cpus[:cores])
    try:
        cluster = make_cluster()
    finally:
        os.sched_setaffinity(0, cpus)
    for node in "host0", "donor0":
        assert Path(f"/proc/{cluster.pid(node)}/autogroup").read_text().endswith(f"nice {nice}\n")
    assert Path("/proc/self/autogroup").read_text() == before


def test_a_daemon_under_a_small_quota_does_not_poll(tmp_path_factory):
    directory = tmp_path_factory.mktemp("c")
    with made_or_skipped(CpuCgroup, 2) as cgroup:
        try:
            farfence("up", "--dir", directory, "--cache=16M", "--donor-size=256M", preexec_fn=cgroup.enter)
            for pid in (cgroup.path / "cgroup.procs").read_text().split():
                assert "polling-cores" not in Path(f"/proc/{pid}/cmdline").read_text()
        finally:
            farfence("down", "--dir", directory, check=False)


def test_cores_are_kept_awake_only_while_a_service_misses(make_cluster):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4:
        pytest.skip("needs 4 cores")
    os.sched_setaffinity(0, cpus[:4])
    try:
        cluster = make_cluster(PollingCluster, host_options=["keep-cores-awake=true"])
    finally:
        os.sched_setaffinity(0, cpus)

    def states():
        stats = of_each_thread(cluster.pid("host0"), "stat").items()
        return {int(thread.name): stat.split()[2] for thread, stat in stats if "(awake)" in stat}

    wait_until(lambda: list(states().values()) == ["S"] * 4)
    assert sorted(cpu for thread in states() for cpu in os.sched_getaffinity(thread)) == cpus[:4]
    assert {os.sched_getscheduler(thread) for thread in states()} == {os.SCHED_IDLE}
    service = cluster.spawn([*cluster.prefix(reserve="4M", limit="4M"), FARFENCE, "bench", "workload", "random",
                             "--size=32M", "--duration=1h"])
    wait_until(lambda: set(states().values()) == {"R"})
    service.kill()
    wait_until(lambda: set(states().values()) == {"S"})


def test_cores_are_not_kept_awake_under_a_quota(tmp_path_factory):
    directory = tmp_path_factory.mktemp("c")
    with made_or_skipped(CpuCgroup, 2) as cgroup:
        try:
            result = farfence("up", "--dir", directory, "--cache=16M", "--donor-size=256M",
                              "--host-option=keep-cores-awake=true", check=False, preexec_fn=cgroup.enter)
        finally:
            farfence("down", "--dir", directory, check=False)
    assert result.returncode != 0 and "CPU quota" in result.stderr


def start_spinning_program(cluster, before_start):
    cluster.spawn([*cluster.prefix(limit="4M", wait="spin"), FARFENCE, "bench", "workload", "random", "--size=32M",
                   "--threads=3", "--duration=1h"], preexec_fn=before_start)


def counters(cluster):
    return counters_of(cluster.pid("host0"))


def threads_nudged(cluster, before_start):
    """Of a program that has missed often on three threads."""
    start_spinning_program(cluster, before_start)
    wait_until(lambda: sum(partition["misses"] for partition in cluster.partitions()) > 5000, timeout=120)
    return counters(cluster)


def test_a_program_with_a_quota_of_less_than_a_core_has_one_spinning_thread():
    with made_or_skipped(CpuCgroup, 0.9) as cgroup, PollingCluster(cache="64M") as cluster:
        assert threads_nudged(cluster, cgroup.enter) == 1


def test_real_time_threads_do_not_spin_through_their_misses(make_cluster):
    if subprocess.run(["chrt", "--fifo", "1", "true"]).returncode != 0:
        pytest.skip("needs permission for real-time threads")
    cluster = make_cluster(PollingCluster, cache="64M")
    assert threads_nudged(cluster, lambda: os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))) == 0


def slices_in_ms(pid):
    texts = read_unless_gone((task / "sched" for task in Path(f"/proc/{pid}/task").iterdir()), Path.read_text)
    return [int(re.search(r"se\.slice +: +(\d+)", text)[1]) / 1e6 for text in texts]


@pytest.mark.skipif(not Path("/proc/self/sched").exists(), reason="needs a kernel that shows slices")
@pytest.mark.parametrize("policy", [os.SCHED_OTHER, os.SCHED_BATCH])
def test_only_an_ordinary_spinning_thread_gets_a_short_slice_and_each_stays_as_nice(make_cluster, policy):
    def choose():
        os.sched_setscheduler(0, policy, os.sched_param(0))
        os.nice(1)

    cluster = make_cluster(PollingCluster, cache="64M")
    start_spinning_program(cluster, choose)
    wait_until(lambda: counters(cluster) >= 2, timeout=120)  # They are set up one after the other.
    pid = cluster.partitions()[0]["pid"]
    assert (0.5 in slices_in_ms(pid)) == (policy == os.SCHED_OTHER)
    assert set().union(*nice_values(pid).values()) == {1}
