"""It needs EARLIER_BUILD to name a build of 0.6.0."""

import pytest

from actors import Actor, fill_donors
from cache.test_live_settings import set_host
from fleets import await_memory
from local_cluster import BUILD
from upgrades.test_rolling_upgrade import Machines
from upgrades.test_shared_blocks import old

__all__ = ["old"]


@pytest.mark.parametrize("begins_earlier", [False, pytest.param(True, marks=pytest.mark.known_bug(
    "upgraded-run-forgets-its-own-room", shows="ENOMEM"))])
def test_a_run_falls_back_on_its_own_room_after_an_upgrade(own_network, make_cluster, old, begins_earlier):
    rig = make_cluster(Machines, first=old if begins_earlier else BUILD, donors=4, donor_mib=152,
                       reservations="graph=8M+52M")
    await_memory(rig)
    graph = Actor(rig, "graph", "take 4", reserve_room="52M", attach="at-once")
    for name in rig.donors + rig.hosts:
        rig.change(name, BUILD)
    set_host(rig, "--unreserve=graph")
    fill_donors(rig)
    graph.do("take 40")
