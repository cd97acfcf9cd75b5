"""A copy for which an extent has no slot gets one when it is needed."""

import store
from local_cluster import MiB, wait_until
from record import PATIENCE
from repair.test_rescue import await_rescue, destroy


def test_both_rescues_take_writes_when_three_slots_name_dead_donors(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder(size=16 * MiB, roles="w")
    rig.add_donor()
    rig.await_health()
    rig.cut(["donor1"], ["donor2"])  # So that the third copies stay unfilled, and the first keep their slots.
    destroy(rig, "donor0")
    recorder.do("work")
    wait_until(lambda: len(store.extents(rig.store("donor2"))) >= 4, PATIENCE, what="writes to go to third copies")
    rig.kill("host0")
    destroy(rig, "donor2")
    rig.heal()
    rig.add_donor()
    rig.add_donor()
    await_rescue(rig)
    destroy(rig, "donor1")
    await_rescue(rig)
    rig.start_node("host0")
    recorder.await_progress()
    rig.verify()
