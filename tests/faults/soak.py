"""The mixed faults for minutes, under every kind of recorder. Pytest runs this file only if it is named.

SOAK_SEEDS="2 3 4" chooses the orders, and SOAK_SECONDS how long each lasts.
"""

import os
import random
import time

import pytest

from local_cluster import MiB
from test_mixed_faults import hinder

SECONDS = float(os.environ.get("SOAK_SECONDS", "100"))


@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak(make_rig, seed):
    rig = make_rig(donors=4, hosts=2, polling_cores=2)
    rig.recorder("forking", host=0, plain=True, roles="rwsf").do("work")
    rig.recorder("moving", host=0, plain=True, roles="vvx", size=MiB, limit=6 * MiB).do("work")
    rig.recorder("service", host=0, roles="hhr", size=16 * MiB, reserve=2 * MiB, run_class="latency").do("work")
    rig.recorder("allocating", host=1, roles="rwsa", reserve=2 * MiB).do("work")
    rig.recorder("purging", host=1, roles="ppx", size=MiB, limit=2 * MiB, run_class="latency").do("work")
    dice = random.Random(seed)
    end_at = time.monotonic() + SECONDS
    while time.monotonic() < end_at:
        rig.await_health()
        rig.restart(dice.choice(rig.donors), empty=True)
        for _ in range(8):
            end = hinder(rig, dice)
            time.sleep(dice.uniform(0, 0.3) if dice.random() < 0.95 else 4)  # Now and then past the grace period.
            if dice.random() < 0.5:
                rig.restart(dice.choice(rig.alive()))
            end()
        rig.await_progress()
    rig.verify(refusals=True)
