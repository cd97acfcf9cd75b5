"""Donors keep two copies among themselves while a host's daemon is away."""

import os
import time

import pytest

import store
from local_cluster import MiB, wait_until
from record import PATIENCE

# The least time between two losses. It is otherwise what the rescue takes, which is about 15 s.
APART = float(os.environ.get("FARFENCE_LOSSES_APART", 0))


def await_rescue(rig, extents):
    """Until two living donors have the same versions of each of these, by their stores' bytes."""
    def rescued():
        held = [store.extents(rig.store(donor)) for donor in rig.donors if donor in rig.alive()]
        copies = [[each[ticket] for each in held if ticket in each] for ticket in extents]
        return all(any(labels.count(one) > 1 for one in labels) for labels in copies)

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
    first, second, *others = [set(store.extents(rig.store(donor))) for donor in rig.donors]
    assert first & second, "nothing depends on the rescue"

    destroy(rig, "donor0")
    earliest = time.monotonic() + APART
    rig.restart("donor1")  # It needs to remember nothing but its store.
    await_rescue(rig, second.union(*others))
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
    extents = set().union(*(store.extents(rig.store(donor)) for donor in rig.donors))
    destroy(rig, "donor0")
    await_rescue(rig, extents)
    rig.start_node("host0")
    rig.verify()
