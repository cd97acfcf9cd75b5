"""room.py is shown fleets with room and without, so that its excuse means something."""

import pytest

from room import Room, ceiling

TERMS = {"pid": 7, "family": "own"}


def fleet(own=10, others=20, **changes):
    """Three donors of 100 extents, each in a domain of its own. Batch work may have 60 of each."""
    donors = {name: {"domain": name, "capacity": 100, "copies": {"own": own, "other": others}, "draining": False,
                     "hindered": False} for name in "abc"}
    donors["c"].update(changes)
    return donors


def lacks_room(extents, fleets, at, run_class="batch"):
    """`fleets` has one for each second."""
    partition = {"pid": 7, "committed_bytes": extents << 22, "class": run_class}
    room = Room([{"time": time, "donors": donors} for time, donors in enumerate(fleets)],
                [{"time": 0, "hosts": [{"partitions": [partition]}]}])
    return room.was_lacking(TERMS, at, at)


@pytest.mark.parametrize("donors, run_class, largest", [
    (fleet(), "batch", 30),
    (fleet(own=30), "batch", 30),  # Clones that it has been given already do not count against it.
    (fleet(), "latency", 34),
    (fleet(others=59), "batch", 0),
    (fleet(draining=True), "batch", 20),
])
def test_the_largest_parent_that_fits_has_no_excuse(donors, run_class, largest):
    assert [lacks_room(extents, [donors], 0, run_class) for extents in (largest, largest + 1)] == [False, True]


def test_a_donor_counts_until_the_grace_is_over_and_again_once_it_is_back():
    fleets = [fleet(hindered=0 < time <= 5) for time in range(10)]
    assert [time for time in range(9) if lacks_room(25, fleets, time + 0.5)] == [3, 4, 5, 6]


def test_the_ceiling_falls_while_a_donor_is_over_its_share():
    donors = list(fleet(copies={"other": 80}).values())
    assert ceiling(donors, donors) == pytest.approx(2 / 3 - (80 - 200 / 3) / 100, abs=0.001)


def test_a_record_without_samples_of_room_excuses_nothing():
    assert not lacks_room(1000, [], 0)
