"""A run's --paging-rate bounds what it fetches and what it writes back, and delays nobody else."""

import json
import time

import pytest

from local_cluster import FARFENCE, wait_until
from runs import restart_host

PAGES_PER_SECOND = 1000
RATE = PAGES_PER_SECOND * 4096 * 8
BURST_PAGES = 300


def start(rig, *workload, **terms):
    program = rig.start([FARFENCE, "bench", "workload", *workload, "--size=16M", "--duration=1h"], name="job", **terms)
    wait_until(lambda: paged(rig, "pages_read") > 100 or "paging_rate" in terms and paged(rig, "pages_written"))
    return program


def paged(rig, count):
    return sum(each[count] for each in rig.partitions() if each["name"] == "job")


def assert_capped(rig, count):
    began, before = time.monotonic(), paged(rig, count)
    wait_until(lambda: paged(rig, count) > before + BURST_PAGES + PAGES_PER_SECOND)
    assert time.monotonic() - began > 1


def explained_rate(rig):
    return json.loads(rig.cli("explain", "job", "--json").stdout)["paging_bits_per_second"]


@pytest.mark.parametrize("run_class", ["latency", "batch"])
@pytest.mark.parametrize("workload", [["scan"], ["random", "--threads=8"]], ids=["scan", "random"])
def test_set_caps_fetches_and_lifts_the_cap(rig, workload, run_class):
    program = start(rig, *workload, limit="4M", **{"class": run_class})
    rig.cli("set", "job", f"--paging-rate={RATE}")
    assert_capped(rig, "pages_read")
    rig.cli("set", "job", "--paging-rate=0")
    before = paged(rig, "pages_read")
    wait_until(lambda: paged(rig, "pages_read") > before + 10 * PAGES_PER_SECOND)
    assert explained_rate(rig) == 0 and program.poll() is None


def test_a_runs_cap_bounds_write_backs_and_outlasts_a_restart(rig):
    start(rig, "scan", "--writes=1", limit="4M", paging_rate=RATE)
    assert_capped(rig, "pages_written")
    restart_host(rig)
    wait_until(lambda: paged(rig, "pages_written"))
    assert_capped(rig, "pages_written")
    assert explained_rate(rig) == RATE and "Paging is capped at 32.8 Mbit/s" in rig.cli("explain", "job").stdout


@pytest.mark.at_once
def test_a_capped_run_gives_way_to_a_reservation_at_full_speed(make_rig):
    """At its cap, the changed pages would take over a minute to leave."""
    rig = make_rig(cache="128M")
    rig.start([FARFENCE, "bench", "workload", "random", "--writes=1", "--size=110M", "--duration=1h"], name="job")
    wait_until(lambda: paged(rig, "resident_bytes") > 100 << 20)
    rig.cli("set", "job", "--paging-rate=10Mbit")
    assert rig.start(["true"], reserve="110M").wait(timeout=30) == 0


def test_a_rate_that_would_stall_a_program_is_refused(rig):
    start(rig, "scan", limit="4M")
    refused = rig.cli("set", "job", "--paging-rate=100", check=False)
    assert refused.returncode != 0 and "at least 10" in refused.stderr
    assert explained_rate(rig) == 0 and rig.start(["true"], paging_rate="1Mbit").wait() == 125
