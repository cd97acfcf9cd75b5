"""The daemon dies in the middle of a fork, and the next finds donors out of reach. That costs only time."""

import select

import pytest

from actors import Actor
from calls.test_stalls_in_long_calls import await_child
from fleets import holds_within
from local_cluster import children_of, process_state
from runs import start_host

BEYOND_PATIENCE = 7  # Seconds. A call is refused after 4.


def fork_is_cut_short(rig, service):
    """Kills the daemon once the child exists. False if the child had been adopted by then."""
    service.tell("child; read; exit")
    await_child(service)
    rig.kill("host0")
    return not select.select([service.process.stdout], [], [], 0.5)[0]


@pytest.mark.parametrize("away", [1, 2], ids=["one of two donors", "both"])
def test_the_child_lives(make_rig, away):
    rig = make_rig(donors=2, donor_mib=256)
    service = Actor(rig, "service", "fill 32", limit="8M")
    for _ in range(30):
        if fork_is_cut_short(rig, service):
            break
        assert start_host(rig) is None
        service.answer()
        assert service.do("reap") == 0
    else:
        pytest.fail("no kill met a fork")
    rig.cut(["host0"], rig.donors[:away])
    assert start_host(rig) is None
    holds_within(BEYOND_PATIENCE, lambda: not any(map(process_state, children_of(service.pid))))
    rig.heal()
    assert service.answer() != "ENOMEM" and service.do("reap") == 0, "fork returned a child that was killed"
