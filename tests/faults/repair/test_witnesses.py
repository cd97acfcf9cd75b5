"""A donor that was out of touch cannot tell a host that no other donor came and went meanwhile."""

import pytest

from history import Kind
from local_cluster import wait_until
from record import PATIENCE
from repair.test_rescue import await_rescue, destroy
from repair.test_rescue_with_few_seeds import TwoSeeds

LOST = "SIGBUS for a page that a donor holds"
OPEN = pytest.mark.known_bug("unknown-holder-between-heartbeats", shows=LOST)


def await_down_for_host(rig, donors):
    def are_down(status):
        view = rig.entry(status, "host0").get("donors", [])
        return set(donors) <= {donor["name"] for donor in view if donor["state"] == "down"}

    rig.wait_for(are_down)


@pytest.mark.parametrize("count, paused, host_sees_it", [
    pytest.param(1, True, False, id="one is paused", marks=OPEN),
    pytest.param(1, False, False, id="one is cut off", marks=OPEN),
    pytest.param(2, False, True, id="two are cut off as the host looks on", marks=OPEN),
    pytest.param(2, False, False, id="two are cut off while the host is paused", marks=OPEN)])
def test_donors_that_missed_the_last_holder_prove_no_loss(own_network, make_cluster, count, paused, host_sees_it):
    rig = make_cluster(TwoSeeds, donors=2)
    recorder = rig.clean_recorder(size=48 << 20)
    # They are too small to take all of donor0's copies, and in its domain, so that donor1 keeps every page.
    absent = [rig.add_donor(mib=16, domain="donor0") for _ in range(count)]
    rig.await_health()
    rescuer = f"donor{len(rig.donors)}"

    if not host_sees_it:
        rig.pause("host0")
    if paused:
        rig.pause(*absent)
    else:
        rig.cut(absent, [*rig.others(*absent), rescuer])
    if host_sees_it:
        await_down_for_host(rig, absent)
        rig.pause("host0")

    rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.kill(rescuer, "donor1")
    rig.start_node("donor0")
    rig.start_node("donor1", empty=True)
    if paused:
        rig.resume(*absent)
    else:
        rig.heal()
    rig.resume("host0")
    recorder.tell("sweep")

    def has_bus_error():
        return Kind.bus in recorder.events()["kind"] or recorder.process.poll() is not None

    def is_waiting():
        return "unknown-donors" in (rig.node("host0").get("blocked_reason") or "")

    wait_until(lambda: has_bus_error() or is_waiting(), PATIENCE, what="the access to fail or wait")
    rig.outlast_grace()
    assert not has_bus_error(), LOST
    rig.start_node(rescuer)
    rig.verify()
