"""An allocator's discards and growing thread heaps, racing eviction, fork and faults."""

import random
import time

import pytest

from local_cluster import MiB

JEMALLOC = ["sh", "-c", 'LD_PRELOAD=$LD_PRELOAD:libjemalloc.so.2 MALLOC_CONF=dirty_decay_ms:0,tcache:false exec "$@"',
            "sh"]
ALLOCATORS = {"glibc": {"roles": "kk"}, "jemalloc": {"roles": "kk", "wrapper": JEMALLOC}, "stand-in": {"roles": "jjs"}}


@pytest.fixture(params=ALLOCATORS)
def rig(make_rig, request):
    """One program whose pages keep leaving, one whose pages mostly stay, and a neighbour with a reservation."""
    rig = make_rig(donors=4, donor_mib=2048, polling_cores=4)
    for name, limit in ("paging", 3 * MiB), ("resident", 40 * MiB):
        rig.recorder(name, plain=True, size=MiB, limit=limit, **ALLOCATORS[request.param]).do("work")
    rig.recorder("reserved", roles="w", size=8 * MiB, reserve=2 * MiB).do("work")
    return rig


def test_the_host_daemon_is_killed_and_paused(rig):
    dice = random.Random(1)
    for _ in range(4):
        rig.restart_at_random("host0", dice, times=5, longest_gap=0.2)
        rig.pause("host0")
        time.sleep(0.1)
        rig.resume("host0")
    rig.verify()


def test_donors_are_destroyed_and_cut_off(rig):
    for donor in rig.donors[:2]:
        rig.restart(donor, empty=True)
        rig.await_progress()
        rig.await_health()
        rig.cut(["host0"], [donor])
        time.sleep(0.5)
        rig.heal()
        rig.await_progress()
        rig.await_health()
    rig.verify()
