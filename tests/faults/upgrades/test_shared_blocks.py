"""Release 0.6.0 has forked processes share blocks on donors. These tests need EARLIER_BUILD to name a build of it."""

import os
import signal
from pathlib import Path

import pytest

from calls.test_commit_on_touch import do, start
from fleets import assert_repaired, await_memory, holds_within, loads, lose
from local_cluster import BUILD, MiB
from runs import ask, next_line, tell
from upgrades.test_rolling_upgrade import EARLIER_BUILD, Machines, release_of


@pytest.fixture
def old():
    if not EARLIER_BUILD or release_of(Path(EARLIER_BUILD)) != "0.6.0":
        pytest.skip("EARLIER_BUILD names no build of 0.6.0")
    return Path(EARLIER_BUILD).resolve()


@pytest.fixture
def rig(own_network, make_cluster, old):
    machines = make_cluster(Machines, first=old, donors=3, donor_mib=256)
    await_memory(machines)
    return machines


def start_pool(rig, mib, workers):
    """Each worker checks and rewrites all its memory when it is reaped."""
    forks = [f"fork('has({mib}, 1) and not write({mib}, {3 + n}) and has({mib}, {3 + n})')" for n in range(workers)]
    parent = start(rig, f"allocate({mib})", f"write({mib}, 1)", f"has({mib}, 1)", *forks)
    assert sum(each["committed_bytes"] for each in rig.partitions()) < (1 + workers) * mib * MiB, "nothing is shared"
    return parent


def finish_pool(parent, mib, workers):
    do(parent, f"has({mib}, 1)", f"write({mib}, 2)", *workers * ["reap()"], f"has({mib}, 2)")


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("upgraded", ["donor", "host", ""], ids=["donors", "host", "all"])
def test_a_pool_outlives_an_upgrade_and_a_death(rig, upgraded, stop):
    parent = start_pool(rig, 32, 3)
    for name in rig.donors + rig.hosts:
        if name.startswith(upgraded):
            rig.change(name, BUILD, stop)
    do(parent, "reap()", "fork('has(32, 1)')")
    lose(rig, "donor0")
    rig.await_two_copies()
    finish_pool(parent, 32, 3)


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_pool_that_fits_only_by_sharing_goes_on(rig, old, goes_back):
    parent = start_pool(rig, 56, 6)
    before = sum(loads(rig).values())
    for name in rig.donors + rig.hosts:
        rig.change(name, BUILD)
    if goes_back:
        rig.change("host0", old)
    assert sum(loads(rig).values()) < before + 56
    do(parent, *6 * ["reap()"])
    finish_pool(parent, 56, 0)


@pytest.mark.parametrize("upgraded", ["donor", pytest.param("", marks=pytest.mark.known_bug(
    "upgraded-pool-outgrows-the-fleet", shows=r"\d MiB have one copy"))], ids=["donors", "all"])
def test_a_pool_that_fits_only_by_sharing_is_repaired(rig, upgraded):
    parent = start_pool(rig, 56, 10)
    for name in rig.donors + rig.hosts:
        if name.startswith(upgraded):
            rig.change(name, BUILD)
    lose(rig, "donor0")
    assert_repaired(rig)
    do(parent, "has(56, 1)")


def test_rewrites_leave_the_room_for_repair_alone(rig):
    parent = start_pool(rig, 176, 2)
    rig.change("host0", BUILD)
    assert ask(parent, "reap()") == str(-signal.SIGBUS)
    tell(parent, "write(176, 2)")
    assert not holds_within(7, lambda: max(loads(rig).values()) > 256 * 2 / 3)
    [worker] = {each["pid"] for each in rig.partitions()} - {parent.pid}
    os.kill(worker, signal.SIGKILL)
    assert next_line(parent) == "None"
    do(parent, "has(176, 2)")


def test_a_shared_block_moves_if_its_donor_has_no_room_for_a_write(rig):
    parent = start_pool(rig, 176, 2)
    for name in rig.donors + rig.hosts:
        rig.change(name, BUILD)
    for _ in range(3):
        rig.add_donor(448)
    rig.await_health()
    await_memory(rig)
    finish_pool(parent, 176, 2)
