"""A run with three copies loses nothing with two failure domains, and goes on with two copies meanwhile."""

import os
import random
import sys
import time

import pytest

import store
from history import Kind
from local_cluster import MiB, wait_until
from record import PATIENCE
from repair.test_rescue import destroy
from repair.test_room_for_repair import await_down, objection
from repair.test_two_deaths import holders
from test_mixed_faults import hinder

GROWER = """
import mmap, os
def outcome(call):
    try:
        return call() or os._exit(0)
    except OSError:
        return "refused"
print("ready", flush=True)
while input():
    print([outcome(call) == "refused" for call in (lambda: mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), os.fork)],
          flush=True)
"""


def await_one_triple(rig, dead=()):
    def triple():
        [donors] = holders(rig, dead).values()
        return len(donors) == 3 and sorted(donors)

    rig.await_all_copies()
    return wait_until(triple, PATIENCE, what="the program's copies to be on three donors")


def exposed_extents(rig, donors):
    """The tickets of those that have two copies, on just these donors."""
    one, other = [store.extents(rig.store(donor)).keys() for donor in donors]
    return [ticket for ticket in one & other if ticket % 2 == 0]


@pytest.mark.parametrize("seed", map(int, os.environ.get("FAULT_SEEDS", "1").split()))
def test_two_donors_are_destroyed_at_once_among_other_faults(make_rig, seed):
    rig = make_rig(donors=5)
    rig.OWN_SESSIONS = True  # So that nodes start promptly on full cores.
    kept = [rig.recorder("plain", plain=True, roles="rwsf", copies=3), rig.recorder("library", roles="rwsa", copies=3)]
    exposed = rig.clean_recorder("two-copies", size=64 * MiB)
    for recorder in kept:
        recorder.do("work")
    dice = random.Random(seed)
    for turn in range(2):
        rig.await_progress() if turn else kept[0].await_progress()
        rig.await_health()
        victims = dice.sample(rig.donors, 2)
        while not turn and len(exposed_extents(rig, victims)) < 2:  # The balancer might move one in time.
            victims = dice.sample(rig.donors, 2)
        rig.restart(*victims, empty=True)
        rig.status_of_all_donors()  # With a third one away, forks would be refused.
        exposed.do("work")
        for _ in range(4):
            end = hinder(rig, dice)
            time.sleep(dice.uniform(0, 0.2))
            end()
    rig.verify(loss=True, refusals=True)
    assert Kind.bus in exposed.events()["kind"]


@pytest.mark.at_once
def test_it_goes_on_with_two_says_so_and_gets_the_third_back(make_rig):
    def refusals():
        print("grow", file=grower.stdin, flush=True)
        return grower.stdout.readline().strip()

    rig = make_rig(donors=3)
    recorder = rig.recorder("service", copies=3).do("work")
    grower = rig.start([sys.executable, "-c", GROWER], copies=3)
    assert grower.stdout.readline() == "ready\n"
    wait_until(lambda: "fewer than three failure domains" in objection(rig, "drain", "donor0"), PATIENCE)
    wait_until(lambda: "fewer than three failure domains" in objection(rig, "ok-to-stop", "donor0"), PATIENCE)
    wait_until(lambda: rig.cli("ok-to-stop", "donor0", "--allow-two-copies", check=False).returncode == 0, PATIENCE)

    destroy(rig, "donor0")
    await_down(rig, "donor0")
    recorder.await_progress()
    assert refusals() == "[True, True]"
    rig.wait_for(lambda status: status["health"] == "warn" and status["single_copy_bytes"] == 0 and any(
        problem["code"] == "THIRD_COPY_MISSING" and "service on host0" in problem["what"]
        and "fewer than three" in problem["what"] for problem in status["problems"]))
    host = rig.await_two_copies()["hosts"][0]
    assert host["missing_third_bytes"] == host["three_copy_bytes"] == host["committed_bytes"]
    assert "three failure domains" in host["recent_refusals"][0]["reason"]

    rig.add_donor()
    recorder.do("rest")
    rig.await_health()
    assert refusals() == "[False, False]"
    grower.kill()
    rig.reap(grower)
    rig.await_health()
    rig.restart("donor1", "donor2", empty=True)
    rig.verify()


def test_donors_keep_three_copies_while_the_host_is_away(make_rig):
    rig = make_rig(donors=5)
    rig.clean_recorder(size=48 * MiB, copies=3)
    rig.await_health()
    rig.kill("host0")
    for donor in rig.donors[:2]:
        destroy(rig, donor)

    def rescued():
        first, *others = [store.extents(rig.store(donor)) for donor in rig.donors[2:]]
        return others == [first, first]

    wait_until(rescued, PATIENCE, what="donors to make third copies")
    rig.restart("donor2", "donor3", empty=True)
    rig.start_node("host0")
    rig.verify()


def test_a_configured_run_stays_on_one_triple_through_deaths_a_restart_and_drains(make_rig):
    rig = make_rig(donors=10, reservations="service=2M:3")
    rig.recorder("service").do("work")
    dead = await_one_triple(rig)[:2]
    rig.kill(*dead)
    for donor in dead:
        await_down(rig, donor)
    rig.configure("host0", reservations="service=2M")  # A run keeps the count that it began with.
    rig.restart("host0")
    drained = await_one_triple(rig, dead)[:2]
    for donor in drained:
        wait_until(lambda: rig.cli("drain", donor, "--no-wait", check=False).returncode == 0, PATIENCE)
    wait_until(lambda: not set(await_one_triple(rig, dead)) & set(drained), PATIENCE, what="both drains")
    wait_until(lambda: [(each["copies"], each["donor_sets"]) for each in rig.partitions()] == [(3, 1)], PATIENCE)
    rig.verify()
