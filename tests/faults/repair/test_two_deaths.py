"""In a fleet of many donors, each process lives on two. So two deaths take few programs, and spare the rest."""

import json

import store
from local_cluster import MiB, wait_until
from record import PATIENCE
from repair.test_lost_pages import lost_pages
from repair.test_room_for_repair import await_down


def holders(rig, dead=()):
    """The donors that have copies of each family's."""
    found = {}
    for donor in set(rig.donors) - set(dead):
        for family in store.holdings(rig.store(donor))["copies"]:
            found.setdefault(family, set()).add(donor)
    return found


def at_risk(rig, *names):
    result = rig.cli("at-risk", ",".join(names), "--json", check=False)
    runs = {process["name"] for process in json.loads(result.stdout)["processes"]}
    assert result.returncode == bool(runs)
    return runs


def test_two_deaths_take_just_the_runs_that_were_named(make_rig):
    rig = make_rig(donors=10)
    recorders = [rig.clean_recorder(f"run{index}", size=16 * MiB) for index in range(2)]

    def settled_pairs():  # If the two share a donor, one moves on.
        first, second = holders(rig).values()
        return len(first) == len(second) == 2 and not first & second and [first, second]

    pairs = wait_until(settled_pairs, PATIENCE, what="each run to have two donors of its own")
    assert not at_risk(rig, min(pairs[0]))
    named = at_risk(rig, *pairs[0])
    assert len(named) == 1
    rig.restart(*pairs[0], empty=True)
    for recorder in recorders:
        assert (len(lost_pages(recorder)) > 0) == (recorder.name in named)
    rig.verify(loss=True)


def test_a_process_stays_together_through_a_pause_a_death_a_restart_and_a_drain(make_rig):
    rig = make_rig(donors=12)
    rig.recorder().do("work")
    dead = []

    def a_holder():
        rig.await_progress()
        rig.await_two_copies()
        return wait_until(lambda: [min(pair) for pair in holders(rig, dead).values() if len(pair) == 2], PATIENCE,
                          what="the copies to be on two donors")[0]

    rig.pause(paused := a_holder())
    await_down(rig, paused)
    rig.resume(paused)
    dead.append(a_holder())
    rig.kill(*dead)
    await_down(rig, *dead)
    rig.restart("host0")
    rig.cli("drain", a_holder())
    a_holder()
    wait_until(lambda: [process["donor_sets"] for process in rig.partitions()] == [1], PATIENCE)
    rig.verify()


def test_a_scattered_process_is_gathered_once_the_fleet_has_grown(make_rig):
    rig = make_rig(donors=8)
    rig.recorder(size=48 * MiB).do("work")
    assert rig.partitions()[0]["donor_sets"] > 1
    rig.add_donor()
    wait_until(lambda: [len(donors) for donors in holders(rig).values()] == [2], PATIENCE)
    rig.verify()


def test_a_full_fleet_that_keeps_room_for_a_rack_repairs_one(make_rig):
    rig = make_rig(donors=9, donor_mib=32, domains="abcabcabc")
    rig.configure("donor1", keep_room_for_domain=True)
    rig.restart("donor1")
    rig.await_health()
    rig.recorder(size=1024 * MiB, piece=4 * MiB, roles="w", run_class="latency")
    assert rig.node("host0")["committed_bytes"] >= 88 * MiB  # Of the 96 that two racks hold.
    assert rig.status_of_all_donors()["repairable_loss"] == "domain"
    assert not at_risk(rig, "a") and at_risk(rig, "a", "b") == {"recorder"}
    rig.kill(*rig.donors[::3])
    for donor in rig.donors[::3]:
        await_down(rig, donor)
    rig.verify(refusals=True)
