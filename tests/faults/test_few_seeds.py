"""Fleets in which only the first two donors are seeds, so that the others are known by hearsay."""

import pytest

from history import Kind
from local_cluster import MiB, flags, wait_until
from record import PATIENCE
from rig import Rig
from test_repair_room import await_down
from test_rescue import await_rescue, destroy


class TwoSeeds(Rig):
    def _fleet_flags(self):
        return flags(config="/dev/null", key_file=self.dir / "key", seeds=list(map(self.address, ["donor0", "donor1"])))


@pytest.mark.known_bug("unknown-last-holder-is-not-waited-for", shows="SIGBUS for a page that a donor holds")
def test_a_last_holder_that_nobody_remembers_is_waited_for(own_network, make_cluster):
    rig = make_cluster(TwoSeeds, donors=2)
    recorder = rig.clean_recorder()
    rig.kill("host0")
    rescuer = rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.kill(rescuer)
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    rig.start_node("host0")
    recorder.tell("sweep")

    def has_bus_error():
        return Kind.bus in recorder.events()["kind"] or recorder.process.poll() is not None

    def is_waiting():
        reason = rig.node("host0").get("blocked_reason") or ""
        return rescuer in reason or rig.address(rescuer) in reason

    wait_until(lambda: has_bus_error() or is_waiting(), PATIENCE, what="the access to fail or wait")
    assert not has_bus_error(), "SIGBUS for a page that a donor holds"
    rig.start_node(rescuer)
    rig.verify()


@pytest.mark.known_bug("status-ok-without-room-for-repair", shows="status names no lack of room")
def test_status_says_when_the_next_loss_could_not_be_repaired(own_network, make_cluster):
    rig = make_cluster(TwoSeeds, donors=4, donor_mib=96)
    rig.clean_recorder(size=104 * MiB)
    rig.kill("donor3")
    await_down(rig, "donor3")
    rig.await_two_copies()
    rig.cli("forget", "donor3", "--force")
    status = rig.wait_for(lambda status: [donor["state"] for donor in status["donors"]] == ["up"] * 3)
    assert sum(donor["committed_bytes"] for donor in status["donors"]) > 2 * 96 * MiB, "two donors could hold it all"
    rig.outlast_grace()
    problems = rig.status()["problems"]
    assert "room" in str(problems), f"status names no lack of room: {problems}"
