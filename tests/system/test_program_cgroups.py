"""A program whose memory cgroup is smaller than its share of the cache is paged, not killed."""

import json
import sys

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import MiB, execute, wait_until

# For each line, it takes that many MiB more of local memory, and checks and rewrites 160 MiB of far memory.
PROGRAM = [sys.executable, "-u", "-c", """
import mmap, sys, time
far, local, version = mmap.mmap(-1, 160 << 20, mmap.MAP_PRIVATE), [], 0
for line in sys.stdin:
    for _ in range(int(line)):
        local.append(mmap.mmap(-1, 1 << 20, mmap.MAP_SHARED))
        local[-1][::4096] = bytes(256)
        time.sleep(0.05)
    assert far[::4096] == bytes([version]) * 40960
    version += 1
    far[::4096] = bytes([version]) * 40960
    print("ok")
"""]


@pytest.fixture
def cgroup():
    with made_or_skipped(MemoryCgroup, 100) as made:
        yield made


@pytest.fixture
def cluster(cgroup, make_cluster):
    """It ends before the cgroup."""
    return make_cluster(cache="512M", donor_size="1G")


def start(cluster, cgroup, **terms):
    return cluster.spawn([*cluster.prefix(**terms), *PROGRAM], preexec_fn=cgroup and cgroup.enter)


def sweep(*programs, local_mib=0):
    for program in programs:
        print(local_mib, file=program.stdin, flush=True)
    assert [program.stdout.readline() for program in programs] == ["ok\n"] * len(programs)


def resident_mib(cluster):
    return sum(partition["resident_bytes"] for partition in cluster.partitions()) / MiB


@pytest.mark.parametrize("limit, least_mib", [("100M", 50), (None, 25)])
def test_it_uses_its_cgroup_and_yields_to_its_local_memory(cluster, cgroup, limit, least_mib):
    """Unless it states a limit, it leaves half of its room for tools."""
    program = start(cluster, cgroup, limit=limit)
    sweep(program)
    wait_until(lambda: sweep(program) or resident_mib(cluster) > least_mib)
    sweep(program, local_mib=50)
    assert resident_mib(cluster) < 50


def test_runs_in_one_cgroup_share_it_also_after_a_restart(cluster, cgroup):
    first = start(cluster, cgroup)
    sweep(first)
    programs = [first, start(cluster, cgroup, reserve="16M"), start(cluster, cgroup)]
    sweep(*programs)
    cluster.restart("host0")
    sweep(*programs)


def test_it_follows_a_move_into_a_cgroup_and_a_raised_limit(cluster, cgroup):
    program = start(cluster, None, name="moved")
    wait_until(cluster.partitions)
    cgroup.enter(program.pid)
    wait_until(lambda: 0 < json.loads(cluster.cli("explain", "moved", "--json").stdout)["limit_bytes"] < 100 * MiB)
    sweep(program)
    cgroup.limit(400)
    wait_until(lambda: sweep(program) or resident_mib(cluster) > 150)


def test_a_reservation_that_it_could_not_hold_is_refused(cluster, cgroup):
    result = execute([*cluster.prefix(reserve="100M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert result.returncode == 125 and f"{cgroup.path}, which allows 100 MiB" in result.stderr
