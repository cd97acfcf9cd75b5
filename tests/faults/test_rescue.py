"""Donors keep two copies among themselves while a host's daemon is away."""

import os
import time

import numpy as np
import pytest

import store
from local_cluster import MiB, wait_until
from record import PATIENCE

# The least time between two losses. It is otherwise what the rescue takes, which is about 15 s.
APART = float(os.environ.get("FARFENCE_LOSSES_APART", 0))


def await_rescue(rig):
    """Until two living donors have the latest version of each page that any of them has, by their stores' bytes.

    No two copies need be alike: each of the host's own may have missed a write that the other has. And what the
    host freed just before it went may vanish later. If any other page does, its program's last reading shows that.
    """
    def is_safe(copies):
        if len(copies) < 2:
            return False
        *_, second, latest = np.sort(np.array(copies, np.uint64), axis=0)
        return (second == latest).all()

    def rescued():
        held = [store.extents(rig.store(donor)) for donor in rig.donors if donor in rig.alive()]
        extents = set().union(*held)
        return extents and all(is_safe([each[ticket] for each in held if ticket in each]) for ticket in extents)

    wait_until(rescued, PATIENCE, what="donors to rescue every extent")


def destroy(rig, donor):
    rig.kill(donor)
    rig.store(donor).unlink()


@pytest.mark.parametrize("absence", ["killed", "paused"])
def test_two_donors_are_destroyed_in_turn(make_rig, absence):
    rig = make_rig(donors=4, donor_mib=1024)  # The last two have room for forks.
    rig.clean_recorder("at-rest", size=96 * MiB)
    busy = rig.recorder(size=96 * MiB, roles="rwsf").do("work")
    busy.await_progress()
    rig.kill("host0") if absence == "killed" else rig.pause("host0")
    first, second = [set(store.extents(rig.store(donor))) for donor in rig.donors[:2]]
    assert first & second, "nothing depends on the rescue"

    destroy(rig, "donor0")
    earliest = time.monotonic() + APART
    rig.restart("donor1")  # It needs to remember nothing but its store.
    await_rescue(rig)
    time.sleep(max(0, earliest - time.monotonic()))
    destroy(rig, "donor1")

    rig.start_node("host0") if absence == "killed" else rig.resume("host0")
    busy.await_progress()
    rig.verify()
    rig.wait_for(lambda status: not any(donor.get("committed_bytes") for donor in status["donors"]))


def test_a_returning_host_needs_no_room_beyond_the_rescues(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    rig.clean_recorder(size=100 * MiB)
    rig.kill("host0")
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.start_node("host0")
    rig.verify()
