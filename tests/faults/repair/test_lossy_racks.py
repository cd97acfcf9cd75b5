"""The way from a repair's source to a whole rack loses packets, as with a bad uplink."""

import pytest

from actors import Actor
from donors.test_ailing import set_mtu
from fleets import await_memory, holds_within, loads, mib_of
from local_cluster import wait_until


@pytest.mark.known_bug("detour-stays-in-a-lossy-rack", shows="the repair crawls", depends_on_timing=True)
def test_a_repair_leaves_the_lossy_rack(make_rig):
    """That rack gains donors, so that a detour is likely to lead there too."""
    set_mtu(1500)
    racks = list("abc" * 3)
    rig = make_rig(donors=len(racks), domains=racks, donor_mib=192, unbacked=True)
    await_memory(rig)
    job = Actor(rig, "job", "fill 96", "read", limit="4M")
    before = loads(rig)
    source, victim = sorted(before, key=before.get)[-2:]
    rig.kill(victim)
    job.do("write 8")  # This shows where the repair will go.
    stand_in = wait_until(lambda: [donor for donor, mib in loads(rig).items() if mib > before[donor]])[0]
    rack = racks[rig.donors.index(stand_in)]
    lossy = [donor for donor, own in zip(rig.donors, racks) if own == rack]
    lossy += [rig.add_donor(192, rack) for _ in range(6)]
    rig.cut([source], lossy, both_ways=False, percent=45)
    rig.await_problem("DONOR_DOWN")
    # That leaves time for the 10 s that one lossy path can cost.
    assert holds_within(20, lambda: mib_of(rig, "single_copy") == 0), "the repair crawls"
