"""The threads of `keep-cores-awake` take only what no program wants."""

import contextlib
import os
import time

import pytest

from cgroups import Cgroup, made_or_skipped
from local_cluster import FARFENCE, of_each_thread, wait_until
from polling_cluster import PollingCluster


@pytest.fixture
def make_unit():
    """A cgroup with that CPUWeight. Ask for it before the cluster, so that it ends after the programs."""
    def make(weight):
        cgroup = made.enter_context(made_or_skipped(Cgroup, "cpu"))
        name, value = ("cpu.shares", weight * 1024 // 100) if cgroup.is_v1 else ("cpu.weight", weight)
        (cgroup.path / name).write_text(str(value))
        return cgroup

    with contextlib.ExitStack() as made:
        yield make


@pytest.fixture
def four_cores():
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        pytest.skip("needs 4 cores")
    os.sched_setaffinity(0, cores[-4:])
    yield cores[-4:]
    os.sched_setaffinity(0, cores)


def seconds_of(pid, name):
    names = of_each_thread(pid, "comm")
    return sum(int(times.split()[0]) for thread, times in of_each_thread(pid, "schedstat").items()
               if names.get(thread) == f"{name}\n") / 1e9


@pytest.mark.known_bug("awake-threads-take-busy-cores", shows="idle threads got", depends_on_timing=True)
def test_they_yield_to_busy_programs_of_another_unit(make_unit, four_cores, make_cluster):
    daemons_unit, jobs_unit = make_unit(1000), make_unit(100)
    cluster = make_cluster(PollingCluster, host_options=["keep-cores-awake=true"])
    daemons_unit.enter(daemon := cluster.pid("host0"))
    jobs = [cluster.spawn(["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"],
                          preexec_fn=jobs_unit.enter) for core in four_cores]
    cluster.start([FARFENCE, "bench", "workload", "random", "--size=32M", "--duration=1h"], reserve="4M", limit="4M")
    wait_until(lambda: any(process["misses"] > 100 for process in cluster.partitions()))

    def seconds():
        return seconds_of(daemon, "awake"), sum(seconds_of(job.pid, "sh") for job in jobs)

    before = seconds()
    time.sleep(3)
    idle, busy = (later - earlier for earlier, later in zip(before, seconds()))
    assert idle < busy / 30, f"idle threads got {idle:.2f} s, and busy ones {busy:.2f} s"
