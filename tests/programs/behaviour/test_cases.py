"""Runs each GoogleTest case of this folder in a process of its own: natively, then in far memory."""

import os
import re
import signal
from ctypes.util import find_library
from pathlib import Path

import pytest

from local_cluster import BUILD, Cluster, MiB, execute
from machines import LINUX_6_12

OLDER_GLIBC = os.environ.get("FARFENCE_GLIBC")  # Set by `scripts/test older_glibc`.
PROGRAM = BUILD / "tests/programs" / (f"behaviour-{OLDER_GLIBC}" if OLDER_GLIBC else "behaviour")
LINKED_PROGRAM = BUILD / "tests/programs/linked_behaviour"
LOADED_PROGRAM = BUILD / "tests/programs/loaded_behaviour"
QUOTA = 8 * MiB
ALLOCATORS = ["libjemalloc.so.2", find_library("mimalloc") or "libmimalloc.so.2", "libtcmalloc_minimal.so.4"]
# The program's inline calls have it paged from its start. These cases start others, which would stay small.
WITH_PAGED_CHILDREN = "Exec|Spawning|Vfork|OwnListWhoseHeadIsFar"
MAX_MAP_COUNT = int(Path("/proc/sys/vm/max_map_count").read_text())
MARKS = {
    "Heap.TrimmingHarmsNoBlockAndLeavesCallocItsZeros": pytest.mark.timed,
    "RealTimeSignal.InterruptsNobodyIfItIsIgnored": pytest.mark.known_bug(
        "ignored-signal-under-own-filter", shows="an ignored signal interrupted a call", depends_on_timing=True),
    "FirstInlineHandler.WaitsForACallThatIsUnderWay": pytest.mark.known_bug(
        "inline-handler-runs-inside-a-call", shows="the handler ran inside a call", depends_on_timing=True),
    **dict.fromkeys(["RefusedMremap.AtTheLimitOnMappingsKeepsTheDestination",
                     "RefusedMremap.AtThatLimitBesideAThreadThatMapsKeepsTheDestination",
                     "RefusedMremap.AtThatLimitBesideShmatKeepsTheDestination",
                     "RefusedMremap.AtThatLimitBesideInlineCallsKeepsTheDestination",
                     "RefusedMmap.AtThatLimitKeepsWhatWasThere",
                     "RefusedMremap.OfFarPagesAtThatLimitKeepsTheDestination"],
                    pytest.mark.skipif(MAX_MAP_COUNT > 65530, reason="the limit has been raised")),
    "Reuse.FindsItsPagesStillThereWhileMostFramesGoBack": pytest.mark.skipif(
        OLDER_GLIBC is not None, reason="before glibc 2.35, another allocator's purges are ordinary discards"),
    "Robust.MutexIsReleasedHoweverItWasLocked/evicted": pytest.mark.skipif(
        OLDER_GLIBC == "2.34", reason="it fails natively, where that release refuses one of its locks"),
    "BlockedSignals.StopNoInlineCallOnThisThreadOrANewOne": pytest.mark.skipif(
        OLDER_GLIBC == "2.28", reason="before glibc 2.32, SIGSYS does not seem blocked in a new thread"),
}


def list_cases(pattern="*", program=PROGRAM):
    listing = execute([program, "--gtest_list_tests", f"--gtest_filter={pattern}"]).stdout
    suites = re.findall(r"^(\w+\.)\n((?:  .*\n)+)", listing, re.MULTILINE)
    return [suite + line.split()[0] for suite, lines in suites for line in lines.splitlines()]


@pytest.fixture(scope="module")
def fast_cluster():
    with Cluster(cache="64M", donor_size="2G") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def slow_cluster():
    """Its pages stay on their way long enough for a call to meet them there."""
    with Cluster(cache="64M", donor_size="2G", latency="200us") as cluster:
        yield cluster


def run_cases(pattern, directory, prefix=(), program=PROGRAM, **environment):
    argv = [*prefix, program, f"--gtest_filter={pattern}", "--gtest_random_seed=1"]
    return execute(argv, check=False, timeout=140, cwd=directory, env={**os.environ, **environment})


def assert_passed(result):
    assert result.returncode == 0 and "[  PASSED  ]" in result.stdout, (
        f"status {result.returncode}\n{result.stdout}{result.stderr}")


def kills_logged(cluster):
    return cluster.logs()["host0"].count("killing process")


def stopped_loudly(result, killed_with_a_reason):
    """Like the kernel when memory runs out, the daemon gives its reason for a kill in its log."""
    if " holds " in result.stdout or result.returncode == 0:
        return False
    return "farfence" in result.stderr or (killed_with_a_reason and result.returncode == -signal.SIGKILL)


@pytest.mark.parametrize("case", [pytest.param(case, marks=MARKS.get(case, ())) for case in list_cases()])
def test_case(case, request, tmp_path):
    assert_passed(run_cases(case, tmp_path))
    cluster = request.getfixturevalue("slow_cluster" if case.endswith("/moving") else "fast_cluster")
    kills = kills_logged(cluster)
    attach = "at-once" if re.search(WITH_PAGED_CHILDREN, case) and not case.endswith("/clean") else None
    result = run_cases(case, tmp_path, cluster.prefix(limit=QUOTA, attach=attach), QUOTA_BYTES=str(QUOTA))
    if not ("OrStopsLoudly" in case and stopped_loudly(result, kills_logged(cluster) > kills)):
        assert_passed(result)


@pytest.mark.parametrize("case", list_cases(
    "Syscall.*:InlineCall.*:BlockedSignals.*:OwnSigsysHandler.*:LongRange.*:UnusualFork.*:IoUring.Discards*"
    ":EveryKindOfRing.*:WritingFutex*-*/moving"))
def test_case_with_a_local_heap(case, fast_cluster, tmp_path):
    assert_passed(run_cases(case, tmp_path, fast_cluster.prefix(heap="local"), LINKED_PROGRAM, QUOTA_BYTES=str(QUOTA)))


@pytest.mark.parametrize("program", [LINKED_PROGRAM, LOADED_PROGRAM], ids=["linked", "loaded"])
@pytest.mark.parametrize("case", list_cases("OwnersDeath.*:Robust*-*/moving:*/dirty"))
def test_robust_mutexes_with_a_local_heap(case, program, fast_cluster, tmp_path):
    assert_passed(run_cases(case, tmp_path, fast_cluster.prefix(heap="local"), program, QUOTA_BYTES=str(QUOTA)))


@pytest.mark.parametrize("case", list_cases("*Holes*:*Churn*:*FewMappings:Mlock.*/clean"))
def test_case_without_what_linux_6_12_lacks(case, fast_cluster, tmp_path):
    assert_passed(run_cases(case, tmp_path, LINUX_6_12 + fast_cluster.prefix(limit=QUOTA), QUOTA_BYTES=str(QUOTA)))


@pytest.mark.timed
def test_jemalloc_that_purges_at_once(fast_cluster, tmp_path):
    """Its calloc relies on the zeros."""
    preload = ["sh", "-c", 'LD_PRELOAD=$LD_PRELOAD:libjemalloc.so.2 exec "$@"', "sh"]
    assert_passed(run_cases("Heap.Trimming*", tmp_path, fast_cluster.prefix(limit=QUOTA) + preload,
                            QUOTA_BYTES=str(QUOTA), MALLOC_CONF="dirty_decay_ms:0,tcache:false"))


@pytest.mark.parametrize("order", ["{}:$LD_PRELOAD", "$LD_PRELOAD:{}"], ids=["before", "after"])
@pytest.mark.parametrize("allocator", ALLOCATORS)
@pytest.mark.timed
def test_own_allocator(allocator, order, fast_cluster, tmp_path):
    cases = "Heap.*:Malloc.*/evicted:Fork.BothSidesWriteTheSamePages/evicted"
    preload = ["sh", "-c", f'LD_PRELOAD={order.format(allocator)} exec "$@"', "sh"]
    assert_passed(run_cases(cases, tmp_path, preload))
    result = run_cases(cases, tmp_path, fast_cluster.prefix(limit=QUOTA) + preload, QUOTA_BYTES=str(QUOTA),
                       MIMALLOC_ARENA_RESERVE="64MiB")  # Version 3 commits 1 GiB, too much for these donors to fork.
    assert_passed(result)
    assert result.stderr == ""
