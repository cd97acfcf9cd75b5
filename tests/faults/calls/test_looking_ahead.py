"""Programs that look ahead read what they wrote, while they fork and remap, and both daemons are killed."""

import json
import random

from local_cluster import MiB, wait_until
from record import PATIENCE

LOOKING = {"plain": True, "look_ahead": True, "run_class": "latency"}


def await_looks(rig, name):
    def made():
        return json.loads(rig.cli("explain", name, "--json").stdout)["looks"]["made"]

    before = made()
    wait_until(lambda: made() > before + 3, PATIENCE)


def test_looks_go_on_through_kills_of_both_daemons(rig):
    rig.recorder("forking", roles="rwf", size=16 * MiB, copies=3, commit="touch", **LOOKING).do("work")
    rig.recorder("remapping", roles="rvmx", size=8 * MiB, limit=3 * MiB, **LOOKING).do("work")
    dice = random.Random(1)
    for donor in rig.donors[:2]:
        rig.restart_at_random("host0", dice, times=4, longest_gap=0.2)
        rig.await_health()
        rig.restart(donor, empty=True)
        rig.await_health()
        for name in "forking", "remapping":
            await_looks(rig, name)
    rig.verify()
