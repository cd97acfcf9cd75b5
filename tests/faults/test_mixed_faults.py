"""Every kind of fault, overlapping, in a seeded order. FAULT_SEEDS="2 3 4" tries other orders."""

import os
import random
import time

import pytest

from local_cluster import MiB

pytestmark = pytest.mark.usefixtures("owned_memory")


def hinder(rig, dice):
    """Makes a fault that destroys nothing, and returns what ends it."""
    node = dice.choice(rig.others())
    kind = dice.choice(["kill", "pause", "cut", "lossy"])
    if kind == "kill":
        rig.kill(node)
        return lambda: rig.start_node(node)
    if kind == "pause":
        rig.pause(node)
        return lambda: rig.resume(node)
    ends = [node], dice.sample(rig.others(node), 3)
    rig.cut(*dice.sample(ends, 2), both_ways=dice.random() < 0.5, percent=100 if kind == "cut" else 30)
    return rig.heal


@pytest.mark.parametrize("seed", map(int, os.environ.get("FAULT_SEEDS", "1").split()))
def test_mixed_faults(make_rig, seed):
    rig = make_rig(donors=4, hosts=2)
    rig.recorder(host=0, plain=True, roles="rwsf").do("work")
    rig.recorder(host=1, roles="rwsa").do("work")
    rig.recorder(host=1, roles="ppx", size=MiB, limit=2 * MiB, run_class="latency").do("work")
    dice = random.Random(seed)
    for _ in range(3):
        rig.await_health()
        rig.restart(dice.choice(rig.donors), empty=True)
        for _ in range(8):
            end = hinder(rig, dice)
            time.sleep(dice.uniform(0, 0.3))
            if dice.random() < 0.5:
                rig.restart(dice.choice(rig.alive()))
            end()
        rig.await_progress()
    rig.verify(refusals=True)
