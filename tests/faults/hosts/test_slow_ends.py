"""A service that is restarted gets its last run's reservation, however long the daemon takes to clear that away."""

import select

import pytest

from lost_cores import stopped, threads_named
from runs import SHELL, next_line, shell, terms_of


@pytest.mark.parametrize("terms", [{"reserve": "40M"}, {"reserve_room": "80M"}], ids=["cache", "room"])
def test_the_thread_that_ends_runs_lacks_a_core(make_rig, terms):
    rig = make_rig(donors=2, donor_mib=128)
    first = shell(rig, "service", **terms)
    before = terms_of(rig, "service")
    with stopped(threads_named(rig.pid("host0"), "tender")) as threads:
        assert threads
        rig.reap(first)
        second = rig.start(SHELL, name="service", **terms)
        assert not select.select([second.stdout], [], [], 4)[0], next_line(second)
    assert next_line(second) == "ready"
    assert terms_of(rig, "service") == before
