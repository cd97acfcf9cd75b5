"""A run gets all the room that it has reserved, and all that its limit allows."""

import re

import pytest

from actors import Actor, Service, fill_donors
from cache.test_live_settings import set_host
from fleets import assert_repaired, await_memory, holds_within, lose, mib_of
from local_cluster import MiB, wait_until


def test_a_run_of_three_copies_forks_within_its_room_after_a_death(make_rig):
    rig = make_rig(donor_mib=256)
    service = Actor(rig, "service", "fill 16", "helper", copies=3, reserve_room="80M")
    lose(rig, "donor0")
    rig.outlast_grace()
    service.do("take 8", "child")


def test_a_run_has_its_room_while_one_of_its_processes_forks(make_rig):
    """It needs 64 MiB for the parent, 64 for one child, 48 for the sibling, and 4 for each one's heap."""
    rig = make_rig(donor_mib=400, cache="160M")
    parent = Actor(rig, "family", "pid", reserve_room="212M", attach="at-once")
    await_memory(rig)
    fill_donors(rig)
    parent.do("child; until-failure; borrow 48; sleep 1000", "fill 64")
    for _ in range(10):
        parent.do("helper")
        rig.wait_for(lambda status: len(status["hosts"][0]["partitions"]) <= 3)
        assert parent.do("failed-children") == 0, "the sibling was refused"


def test_a_run_can_reserve_room_that_it_has_mostly_committed(make_rig):
    rig = make_rig(donor_mib=200)
    await_memory(rig)
    service = Service(rig, "service", "take 140")
    rig.cli("set", "service", "--reserve-room", "160M")
    fill_donors(rig)
    service.do("take 12")


def test_a_child_that_was_reaped_does_not_count_against_the_limit(rig):
    parent = Actor(rig, "parent", "fill 100", commit_limit="260M")
    assert not holds_within(8, lambda: parent.do("repeat 20; helper", "failures")), "a fork was refused"


def test_all_running_namesakes_share_room_that_is_configured_for_them(make_rig):
    rig = make_rig(donor_mib=256)
    await_memory(rig)
    older, younger = (Actor(rig, "graph", "pid") for _ in range(2))
    set_host(rig, "--reserve", "graph=8M+120M")
    rig.wait_for(lambda status: status["reserved_room_bytes"] == 120 * MiB)
    older.kill()
    fill_donors(rig)
    younger.do("take 100")


@pytest.mark.parametrize("copies, changes", [(3, ["--reserve=graph=8M+52M"]), (2, ["--reserve=graph=8M+12M"]),
                                             (2, ["--reserve=graph=8M+52M", "--unreserve=graph"])],
                         ids=["fewer copies", "less room", "removed again"])
def test_a_run_keeps_its_own_room_when_room_is_configured_for_its_name(make_rig, copies, changes):
    rig = make_rig(donors=4, donor_mib=152)
    await_memory(rig)
    graph = Actor(rig, "graph", "take 4", reserve_room="52M", copies=copies, attach="at-once")
    for change in changes:
        set_host(rig, change, check=False)  # It may refuse.
    fill_donors(rig)
    graph.do("take 40")


def test_a_service_has_its_room_whatever_its_user_has_taken_since(make_rig):
    rig = make_rig(user_commit_limit="128M")
    service = Actor(rig, "service", "take 12", reserve_room="96M", nobody=True)
    Actor(rig, "job", "hoard 100", nobody=True)
    service.do("take 64")


@pytest.mark.parametrize("counted", [True, pytest.param(False, marks=pytest.mark.known_bug(
    "newest-memory-has-no-count", shows="have one copy", depends_on_timing=True))])
def test_a_host_that_boots_after_a_loss_leaves_a_paused_hosts_runs_their_room_for_repair(make_rig, counted):
    rig = make_rig(donor_mib=96)
    await_memory(rig)
    Service(rig, "service", f"fill {int(mib_of(rig, 'latency_room')) - 4} 8", "read", limit="1M")
    if counted:
        rig.await_heartbeat("host0", "donor2")
    rig.pause("host0")
    rig.restart("donor0", "donor1", empty=True)
    rig.add_host(cache="64M")
    wait_until(lambda: "listens on" in rig.logs()["host1"])
    Service(rig, "rival", "hoard", host=1)
    rig.resume("host0")
    wait_until(lambda: re.search("donor0 is (down|gone)", rig.logs()["host0"]))
    assert_repaired(rig)
