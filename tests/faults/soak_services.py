"""Many programs on one daemon's pools, most of them spinning, while donors half work and the daemon stays away.

Pytest runs this only if it is named. SOAK_SEEDS and SOAK_SECONDS are as for soak.py. It needs cores to spare.
"""

import contextlib
import os
import random
import time

import numpy as np
import pytest

import store
from local_cluster import MiB, counters_of, wait_until
from lost_cores import losing_cores
from record import PATIENCE, Sampler
from soak import SECONDS, disturb
from donors.test_ailing import firewalled, rules, set_mtu, slowed

SERVICES = {"steady": "rws", "forking": "wf", "starting": "we"}
OTHERS = {"purging": "px", "moving": "v", "heaping": "k", "trimming": "j"}


def start_recorders(rig):
    return [
        *(rig.recorder(name, plain=True, roles=roles, size=16 * MiB, reserve=2 * MiB)
          for name, roles in SERVICES.items()),
        *(rig.recorder(name, plain=True, roles=roles, size=MiB, run_class="latency") for name, roles in OTHERS.items()),
        rig.recorder("hinting", roles="hf", size=16 * MiB, reserve=2 * MiB),
        *(rig.recorder("batch", plain=True, roles=roles, size=16 * MiB) for roles in "ssw"),
    ]


@contextlib.contextmanager
def counting_spinners(rig):
    """Gives a list of how many counters of page faults the daemon has had. A thread spins only while it has one."""
    counts = []

    def count():
        with contextlib.suppress(OSError, KeyError):  # The daemon is down.
            counts.append(counters_of(rig.pid("host0")))
        return {}

    sampler = Sampler(os.devnull, 0.2, count)
    yield counts
    sampler.stop()


def ailment(rig, dice):
    donor = dice.choice(rig.donors)
    return dice.choice([
        firewalled(rig, [donor]),
        slowed(f"ip {dice.choice(['daddr', 'saddr'])} {rig.ip(donor)}"),
        rules("input", f"ip daddr {rig.ip(donor)} meta length > 1500 drop"),
    ])


def overlap_faults(rig, dice, working):
    with ailment(rig, dice):
        for _ in range(8):
            end = disturb(rig, dice, working)
            time.sleep(dice.uniform(0, 0.3))
            end()
            time.sleep(dice.uniform(0, 1))  # Threads need some misses to start spinning again.


def await_rescue(rig):
    """Until two stores have the latest version of each page. Copies that were being written may differ otherwise."""
    def short_extents():
        stores = [store.extents(rig.store(donor)) for donor in rig.donors]
        for ticket in set().union(*stores):
            versions = np.array([each.get(ticket, [0] * 1024) for each in stores], np.uint64)
            second, latest = np.sort(versions, axis=0)[-2:]
            if (second != latest).any():
                alone = (versions == latest) & (second != latest)
                yield f"{ticket:x}: held {(versions != 0).sum(axis=1)}, alone {alone.sum(axis=1)}"

    try:
        wait_until(lambda: not any(short_extents()), PATIENCE, what="donors to rescue every page")
    finally:
        print(*short_extents(), sep="\n")


def lose_two_donors_in_an_absence(rig, dice, _):
    killed = dice.random() < 0.5
    rig.kill("host0") if killed else rig.pause("host0")
    first, second = dice.sample(rig.donors, 2)
    rig.restart(first, empty=True)
    await_rescue(rig)
    rig.restart(second, empty=True)
    time.sleep(dice.uniform(0, 3))
    rig.start_node("host0") if killed else rig.resume("host0")
    if dice.random() < 0.5:  # While it takes from the rescues.
        time.sleep(dice.uniform(0, 0.3))
        rig.restart("host0")


def lose_a_donor_as_the_daemon_returns(rig, dice, _):
    """A rescue may be under way."""
    rig.pause("host0")
    rig.restart(dice.choice(rig.donors), empty=True)
    time.sleep(dice.uniform(9.5, 13))
    rig.resume("host0")


@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak_services(make_rig, seed):
    set_mtu(9000)
    rig = make_rig(donors=4, donor_mib=2048, polling_cores=2)
    working = [recorder.do("work") for recorder in start_recorders(rig)]
    dice = random.Random(seed)
    rounds = [overlap_faults, lose_two_donors_in_an_absence, overlap_faults, lose_a_donor_as_the_daemon_returns]
    end_at = time.monotonic() + SECONDS
    with counting_spinners(rig) as counts, losing_cores(rig, seed):
        while time.monotonic() < end_at:
            rig.await_health()
            rounds.append(rounds.pop(0))
            rounds[-1](rig, dice, working)
            rig.await_progress(100)
    figures = rig.verify(refusals=True)
    print(f"Threads had counters in {sum(map(bool, counts))} of {len(counts)} looks, and {max(counts)} at most.")
    assert figures["resident_samples"] > 0 and figures["samples_below_reservation"] == 0
    assert any(counts), "no thread ever spun"
