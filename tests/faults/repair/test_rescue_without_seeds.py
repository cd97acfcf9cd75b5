"""Donors whose own seeds do not lead them to all the others. Only the host knows the whole fleet."""

import pytest

from local_cluster import wait_until
from record import PATIENCE
from rig import Rig
from repair.test_rescue import await_rescue, destroy


def rig_with(seeds):
    """`seeds` gives each donor's only one."""
    class Scattered(Rig):
        def command_of(self, name, **changes):
            words = super().command_of(name, **changes)
            return [self.address(seeds[name]) if name in seeds and flag == "--seeds" else word
                    for flag, word in zip([None, *words], words)]

    return Scattered


@pytest.mark.parametrize("seeds", [[9, 9, 9], [0, 0, 2, 2]], ids=["a dead seed", "two islands"])
def test_donors_that_only_a_host_knows_rescue_its_pages(own_network, make_cluster, seeds):
    rig = make_cluster(rig_with({f"donor{index}": f"donor{seed}" for index, seed in enumerate(seeds)}),
                       donors=len(seeds), donor_mib=128)
    rig.clean_recorder()
    wait_until(lambda: all(rig.members_on_disk(donor) == set(rig.others(donor)) for donor in rig.donors), PATIENCE,
               what="the donors to know each other")
    rig.kill("host0")
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    rig.start_node("host0")
    rig.verify()
