"""The cases that a signal in a page fault could upset, with threads that spin for their pages."""

import re
from pathlib import Path

import pytest

from local_cluster import counters_of, process_state, wait_until
from polling_cluster import PollingCluster
from test_cases import PROGRAM, QUOTA, assert_passed, list_cases, run_cases


@pytest.fixture(scope="module")
def cluster():
    with PollingCluster(cache="64M", donor_size="2G") as polling:
        yield polling


@pytest.mark.parametrize("case", list_cases(
    "Nudged.*:Race.*:InlineCall.*:BlockedSignals.*:OwnSigsysHandler.*:UnusualFork.*:Threads.*/moving"
    ":CrampedSignalStack.*:HandlersMask.*:DiscardedSignal.*:Sandbox.MemoryCallsGoOnUnderAFilterOnSigaction"))
def test_case(case, cluster, tmp_path):
    assert_passed(run_cases(case, tmp_path, cluster.prefix(limit=QUOTA, wait="spin"), QUOTA_BYTES=str(QUOTA)))


def counters(cluster):
    return counters_of(cluster.pid("host0"))


def misses(cluster):
    return sum(partition["misses"] for partition in cluster.status()["hosts"][0]["partitions"])


def repeat(cluster, case, wait="spin"):
    return cluster.start([PROGRAM, f"--gtest_filter=Nudged.{case}", "--gtest_repeat=-1", "--gtest_brief=1",
                          "--gtest_break_on_failure"], limit=QUOTA, wait=wait)


def test_every_thread_that_misses_often_gets_a_counter_however_many_came_before(cluster):
    wait_until(lambda: counters(cluster) == 0)
    program = repeat(cluster, "ManyThreadsTakeTurns")
    wait_until(lambda: counters(cluster) > 32, timeout=120)  # The most that are polled.
    assert program.poll() is None
    program.kill()


def test_a_thread_that_may_be_moved_never_sees_it(cluster, tmp_path):
    assert_passed(run_cases("Nudged.TheAffinityNeverSeemsToChange", tmp_path, cluster.prefix(limit=QUOTA, wait="move"),
                            QUOTA_BYTES=str(QUOTA)))


@pytest.mark.parametrize("wait", ["spin", "move"])
def test_the_daemon_watches_cores_only_for_a_run_that_asks_to_be_moved(cluster, wait):
    def rings():
        """But for those of three pages, which time a sleeping thread."""
        maps = Path(f"/proc/{cluster.pid('host0')}/maps").read_text()
        return sum(int(end, 16) - int(start, 16) != 3 * 4096
                   for start, end in re.findall(r"^(\w+)-(\w+) .*perf_event", maps, re.MULTILINE))

    wait_until(lambda: rings() == 0)
    program = repeat(cluster, "NoCallIsInterrupted", wait)
    wait_until(lambda: counters(cluster) == 1)
    before = misses(cluster)
    wait_until(lambda: misses(cluster) > before + 1000)
    wait_until(lambda: (rings() > 1) == (wait == "move"))
    program.kill()


def test_a_counter_lasts_no_longer_than_its_process_and_outwaits_a_paused_daemon(cluster):
    wait_until(lambda: counters(cluster) == 0)
    program = repeat(cluster, "NoCallIsInterrupted")
    wait_until(lambda: counters(cluster) == 1)
    cluster.pause("host0")
    try:
        wait_until(lambda: process_state(program.pid) in "SD")
    finally:
        cluster.resume("host0")
    before = misses(cluster)
    wait_until(lambda: misses(cluster) > before + 1000)
    assert program.poll() is None
    program.kill()
    wait_until(lambda: counters(cluster) == 0)
