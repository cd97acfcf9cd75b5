"""A donor that was out of touch cannot tell a host that no other donor came and went meanwhile."""

import pytest

from history import Kind
from local_cluster import MiB, flags, wait_until
from record import PATIENCE
from repair.test_rescue import await_rescue, destroy
from rig import Rig

ABSENT = ["donor2", "donor3"]
RESCUER = "donor4"
LOST = "SIGBUS for a page that a donor holds"


class UnseededRescuer(Rig):
    def _fleet_flags(self):
        seeds = [self.address(donor) for donor in self.donors if donor != RESCUER]
        return flags(config="/dev/null", key_file=self.dir / "key", seeds=seeds)


def pause_them(rig):
    for name in "host0", *ABSENT:
        rig.pause(name)


def cut_each_off(rig):
    rig.pause("host0")
    rig.cut(ABSENT, [*rig.others(), RESCUER])


def cut_them_off_together(rig):
    rig.pause("host0")
    rig.cut(ABSENT, [*rig.others(*ABSENT), RESCUER])


def cut_them_off_together_as_the_host_looks_on(rig):
    def are_down():  # Status says so already of a donor that is only silent.
        return all(f"donor {donor} is down" in rig.logs()["host0"] for donor in ABSENT)

    rig.cut(ABSENT, [*rig.others(*ABSENT), RESCUER])
    wait_until(are_down, PATIENCE, what="the host to take them for down")
    rig.pause("host0")


@pytest.mark.parametrize("put_out_of_touch", [
    pause_them, cut_each_off, cut_them_off_together_as_the_host_looks_on,
    pytest.param(cut_them_off_together, marks=pytest.mark.known_bug("unknown-holder-between-heartbeats", shows=LOST))])
def test_donors_that_missed_the_last_holder_prove_no_loss(own_network, make_cluster, put_out_of_touch):
    rig = make_cluster(UnseededRescuer, donors=2)
    recorder = rig.clean_recorder(size=48 * MiB)
    for _ in ABSENT:  # Too small for all of donor0's copies, and in its domain, so that donor1 keeps every page.
        rig.add_donor(mib=16, domain="donor0")
    rig.await_health()
    rig.await_members()
    put_out_of_touch(rig)
    rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.kill(RESCUER, "donor1")
    rig.start_node("donor0")
    rig.start_node("donor1", empty=True)
    if put_out_of_touch is pause_them:
        for donor in ABSENT:
            rig.resume(donor)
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
    rig.start_node(RESCUER)
    rig.verify()
