"""Fleets in which only the first two donors are seeds, so that the others are known by hearsay."""

import time

import pytest

from history import Kind
from local_cluster import flags, wait_until
from losses import give_up_unknown_donors
from record import PATIENCE
from rig import Rig
from repair.test_rescue import await_rescue, destroy


class TwoSeeds(Rig):
    def _fleet_flags(self):
        return flags(config="/dev/null", key_file=self.dir / "key", seeds=list(map(self.address, ["donor0", "donor1"])))


@pytest.mark.parametrize("returns, stopped_clocks", [
    pytest.param(True, [], id="until it returns"),
    pytest.param(False, [], id="until an operator gives it up"),
    pytest.param(True, ["monotonic"], id="by a host that was suspended"),
    pytest.param(True, ["monotonic", "boottime"], id="by a host whose clocks were paused")])
def test_a_last_holder_that_nobody_remembers_is_waited_for(own_network, make_cluster, returns, stopped_clocks):
    rig = make_cluster(TwoSeeds, donors=2)
    recorder = rig.clean_recorder()
    rig.kill("host0")
    left_at = time.monotonic()
    rescuer = rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.kill(rescuer)
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    if stopped_clocks:
        offset = int(left_at - time.monotonic())
        rig.wrap("host0", ["unshare", "--time", *(f"--{clock}={offset}" for clock in stopped_clocks)])
    rig.start_node("host0")
    recorder.tell("sweep")

    def has_bus_error():
        return Kind.bus in recorder.events()["kind"] or recorder.process.poll() is not None

    def is_waiting():
        return "unknown-donors" in (rig.node("host0").get("blocked_reason") or "")

    for _ in range(2):  # The doubt outlasts the daemon.
        wait_until(lambda: has_bus_error() or is_waiting(), PATIENCE, what="the access to fail or wait")
        assert "--force" in rig.cli("forget", "unknown-donors", check=False).stderr
        rig.outlast_grace()
        assert not has_bus_error(), "SIGBUS for a page that a donor holds"
        rig.restart("host0")
    wait_until(is_waiting, PATIENCE)
    if returns:
        rig.start_node(rescuer)
    else:
        rig.cli("forget", "unknown-donors", "--force")
        wait_until(has_bus_error, PATIENCE)
    rig.verify(loss=not returns)


def test_a_gap_that_every_clock_calls_short_proves_no_loss(make_rig):
    """A host that was paused for long sees just this, if the donors' dates have fallen behind by as much."""
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder()
    rig.restart(*rig.donors, empty=True)
    recorder.tell("sweep")
    status = rig.wait_for(lambda status: status["lost_bytes"]
                          or "unknown-donors" in (rig.entry(status, "host0").get("blocked_reason") or ""))
    assert not status["lost_bytes"], "pages are called lost"
    give_up_unknown_donors(rig)
    rig.verify(loss=True)
