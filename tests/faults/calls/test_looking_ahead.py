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


def hide_the_machines_load(rig):
    """No thread spins, and so none looks, while the host daemon finds its machine overloaded."""
    stat = rig.dir / "stat"
    stat.write_text("cpu\nprocs_running 1\n")
    rig.wrap("host0", ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/stat && exec "$@"', stat])
    rig.configure("host0", no_successor=False)
    rig.restart("host0")
    rig.await_health()


def test_looks_go_on_through_kills_of_both_daemons(rig):
    hide_the_machines_load(rig)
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
