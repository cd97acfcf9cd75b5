"""Copies move to where the room is, whatever the fleet has been through."""

import time

import pytest

from actors import BLOCK, Actor, Service
from fleets import FOUR_RACKS, assert_dwindles, assert_shrinks_unless_refused, await_memory, loads, lose, mib_of
from fleets import assert_repaired, reboot_slowly, slow_down_donors
from hosts.test_reboots import command_to_free_boots


def test_a_rebooted_donor_is_filled_again_in_a_full_fleet_with_groups(make_rig):
    rig = make_rig(**FOUR_RACKS, donor_mib=256, cache="256M")
    await_memory(rig)
    for _ in range(41):
        Service(rig, "service", f"fill 32 {BLOCK}")
    reboot_slowly(rig, "donor0")
    assert_dwindles(lambda: 160 - loads(rig)["donor0"], "have yet to move back")


def test_a_donor_shrinks_though_only_one_other_may_take_its_copies(make_rig):
    rig = make_rig(donors=5, donor_mib=192, domains="abcab")
    await_memory(rig)
    service = Service(rig, "service", "fill 124 16", copies=3, limit="2M")
    assert_shrinks_unless_refused(rig, "donor4", 12)
    service.do("read")


@pytest.mark.parametrize("change", ["shrinking", "joining"])
def test_copies_move_beside_a_donor_of_the_least_size(make_rig, change):
    rig = make_rig(donors=5, donor_mib=[4, 256, 256, 256, 256])
    await_memory(rig)
    job = Actor(rig, "job", "fill 160 16", limit="2M")
    if change == "shrinking":
        rig.cli("resize", "donor1", "32M", "--no-wait")
        assert_dwindles(lambda: loads(rig)["donor1"] - 32, "have yet to leave")
    else:
        newcomer = rig.add_donor(256)
        rig.await_health()
        assert_dwindles(lambda: 40 - loads(rig)[newcomer], "have yet to arrive")
    job.do("read")


def test_copies_make_way_for_a_write_after_a_host_crashed_beside_a_dead_donor(make_rig):
    rig = make_rig(hosts=2, donor_mib=[8192, 8192, 7800], unbacked=True)
    victim = Actor(rig, "victim", "fill 24", limit="4M", host=1)
    lose(rig, "donor0", host="host1")
    for donor in rig.donors[1:]:
        rig.await_heartbeat("host1", donor)  # It counts the host's single copies.
    rig.kill("host1")
    victim.kill()
    rig.start_node("host1", empty=True)
    rig.start_node("donor0")
    rig.await_health()
    time.sleep(11)  # Until then a write would wait for the returned donor, and not be refused.
    writer = Actor(rig, "writer", f"map 32768 {BLOCK}", commit="touch", limit="4M")

    def mib_at_refusal():
        assert writer.ask("write-on", patience=120) == "SIGBUS"
        return writer.do("written")

    mib_at_refusal()
    rig.cli("resize", "donor2", "8G")
    time.sleep(1.5)  # A refusal is remembered for a second.
    before, freed = mib_at_refusal(), mib_of(rig, "ended_boot")
    rig.cli(*command_to_free_boots(rig))
    time.sleep(1.5)
    gained = mib_at_refusal() - before
    assert gained <= freed + 8, f"{gained - freed} MiB of free room were granted only once the ended boot was freed"


def test_room_returns_though_the_daemon_dies_just_after_its_job(make_rig):
    rig = make_rig(hosts=2, donor_mib=128)
    for attempt in range(1, 5):
        await_memory(rig)
        job = Actor(rig, "job", host=1)
        room = job.do("hoard")
        job.kill()
        time.sleep(0.01 * attempt)
        rig.kill("host1")
        if not any(loads(rig).values()):
            rig.restart(rig.donors[attempt % 3], empty=True)
            await_memory(rig)
            successor = Actor(rig, "successor")
            granted = successor.do("hoard")
            assert granted >= room / 2, f"empty donors granted only {granted} of {room} MiB"
            successor.kill()
        rig.start_node("host1")
        rig.await_health()
        rig.wait_for(lambda status: status["committed_bytes"] == 0)


def test_a_small_fork_finds_room_though_most_pairs_of_donors_are_crowded(make_rig):
    rig = make_rig(donors=9, domains="abc" * 3, donor_mib=4096, unbacked=True, cache="128M", group_size="16M")
    for _ in range(6):
        jobs = [Actor(rig, "job", f"map {mib}", limit="2M") for mib in (2604, 2604, 68, 68, 68)]
        jobs[0].do("child 2")
        for small in jobs[2:]:
            refused, room = small.ask("child") == "ENOMEM", mib_of(rig, "batch_room")
            assert not refused or room < 1000, f"a small fork was refused beside {room} MiB of room"
        for job in jobs:
            job.kill()
        rig.wait_for(lambda status: status["committed_bytes"] == 0)


def test_a_draining_donor_takes_the_copies_that_have_nowhere_else_to_go(make_rig):
    rig = make_rig(donors=3, donor_mib=256)
    job = Actor(rig, "job", "fill 64", "read", limit="4M")
    slow_down_donors(rig, "200Mbit")
    rig.cut(["donor1"], ["donor0", "donor2"], percent=20)  # So that the drain does not end first.
    rig.cli("drain", "donor0", "--no-wait")
    lose(rig, "donor1")
    assert loads(rig)["donor0"] > 0, "the drain ended too soon"
    assert_repaired(rig)
    job.do("write")
