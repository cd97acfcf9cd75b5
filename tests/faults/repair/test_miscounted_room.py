"""Hosts keep room for repair even if a donor has been away through every other node's restart."""

import pytest

from local_cluster import wait_until
from repair.test_room_for_repair import await_down, await_repair, take_all


@pytest.mark.known_bug("restarted-donors-forget-a-size", shows="no room for repair")
def test_room_is_kept_for_an_absent_donor_though_all_others_have_restarted(make_rig):
    rig = make_rig(donors=3, donor_mib=[128, 128, 32])
    rig.await_members()
    rig.kill("donor2", "host0")
    rig.restart("donor0", "donor1")
    rig.start_node("host0", empty=True)
    wait_until(lambda: len(rig.node("host0").get("donors", [])) >= 2)
    take_all(rig)
    rig.start_node("donor2")
    rig.await_health()
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)
