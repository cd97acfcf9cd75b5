"""Pages that mremap moves, and bytes that are prefetched or read before their page is mapped, under faults."""

import random

import pytest

from local_cluster import MiB


@pytest.fixture(params=["moves", "hints"])
def rig(make_rig, request):
    rig = make_rig(donors=4, polling_cores=4)
    if request.param == "moves":
        rig.recorder("crowded", plain=True, roles="vvs", size=4 * MiB, limit=4 * MiB).do("work")
        rig.recorder("forking", roles="vx", size=MiB, limit=8 * MiB).do("work")
    else:
        rig.recorder("hinted", roles="hhrs", size=8 * MiB, limit=2 * MiB, run_class="latency").do("work")
    return rig


def test_the_host_daemon_is_killed_at_random_moments(rig):
    dice = random.Random(1)
    for _ in range(3):
        rig.restart_at_random("host0", dice, times=8, longest_gap=0.2)
    rig.verify()


def test_donors_are_paused_and_destroyed_in_turn(rig):
    for donor in rig.donors:
        rig.pause(donor)
        rig.await_progress()
        rig.restart(donor, empty=True)
        rig.await_health()
    rig.verify()
