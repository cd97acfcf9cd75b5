"""In a fleet of many donors, each process lives on two. So two deaths take few programs, and spare the rest."""

import json
import sys

import pytest

import store
from history import Kind
from local_cluster import MiB, wait_until
from record import PATIENCE
from repair.test_lost_pages import lost_pages
from repair.test_room_for_repair import await_down
from runs import next_line

FORKER = """
import mmap, os, signal
memory = mmap.mmap(-1, 1 << 20, flags=mmap.MAP_PRIVATE)
memory.write(b"x" * len(memory))
for _ in range(40):
    os.fork() or signal.pause()
print("forked", flush=True)
signal.pause()
"""


def holders(rig, dead=()):
    """The donors that have copies of each family's."""
    found = {}
    for donor in set(rig.donors) - set(dead):
        for family in store.holdings(rig.store(donor))["copies"]:
            found.setdefault(family, set()).add(donor)
    return found


def await_pairs(rig, families, dead=()):
    def pairs():
        found = list(holders(rig, dead).values())
        return [len(donors) for donors in found] == [2] * families and found

    return wait_until(pairs, PATIENCE, what="each program's copies to be on two donors")


def at_risk(rig, *names):
    result = rig.cli("at-risk", ",".join(names), "--json", check=False)
    runs = {process["name"] for process in json.loads(result.stdout)["processes"]}
    assert result.returncode == bool(runs)
    return runs


def test_two_deaths_take_just_the_runs_that_were_named(make_rig):
    rig = make_rig(donors=10)
    doomed = rig.clean_recorder("doomed", size=16 * MiB)
    [pair] = await_pairs(rig, 1)
    spared = rig.clean_recorder("spared", size=16 * MiB)
    while await_pairs(rig, 2) == [pair, pair]:  # Once in 45 times.
        spared.finish()
        await_pairs(rig, 1)
        spared = rig.clean_recorder("spared", size=16 * MiB)
    assert not at_risk(rig, min(pair))
    assert at_risk(rig, *pair) == {"doomed"}
    spared.do("work")
    rig.restart(*pair, empty=True)
    assert len(lost_pages(doomed))
    spared.await_progress()
    assert Kind.bus not in spared.do("sweep").events()["kind"]
    rig.verify(loss=True)


def test_a_process_stays_together_through_a_pause_a_death_a_restart_and_a_drain(make_rig):
    rig = make_rig(donors=12)
    rig.recorder().do("work")
    dead = []

    def a_holder():
        rig.await_progress()
        rig.await_two_copies()
        return min(*await_pairs(rig, 1, dead))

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
    await_pairs(rig, 1)
    rig.verify()


@pytest.mark.at_once
def test_clones_do_not_pile_up_on_one_pair_of_donors(make_rig):
    """One donor is the only source for a pair's repair. Ten groups crowd it, and the balancer may add a few."""
    rig = make_rig(donors=16, donor_mib=2048, cache="256M", group_size="4M")
    assert next_line(rig.start([sys.executable, "-c", FORKER])) == "forked"
    loads = {donor["name"]: donor["committed_bytes"] for donor in rig.status_of_all_donors()["donors"]}
    fullest, *others = sorted(loads, key=loads.get, reverse=True)
    for other in others[:8]:
        hit = json.loads(rig.cli("at-risk", f"{fullest},{other}", "--json", check=False).stdout)["processes"]
        assert sum(process["bytes"] for process in hit) <= 24 * 4 * MiB


def test_a_full_fleet_that_keeps_room_for_a_rack_repairs_one(make_rig):
    rig = make_rig(donors=9, donor_mib=32, domains="abcabcabc")
    rig.configure("donor1", keep_room_for_domain=True)
    rig.restart("donor1")
    rig.await_health()
    rig.recorder(size=1024 * MiB, piece=4 * MiB, roles="w", run_class="latency")
    assert rig.report_of("host0")["committed_bytes"] == 88 * MiB
    assert rig.status_of_all_donors()["repairable_loss"] == "domain"
    assert not at_risk(rig, "a") and at_risk(rig, "a", "b") == {"recorder"}
    rig.kill(*rig.donors[::3])
    for donor in rig.donors[::3]:
        await_down(rig, donor)
    rig.verify(refusals=True)
