"""Donors that are sound, and have more work than their links can carry."""

import re

from local_cluster import MiB
from tunnelled import TunnelledRig


def test_the_donor_that_has_the_longest_queue_is_not_blamed(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=4, hosts=2, donor_mbit=1000, polling_cores=0)
    recorders = [rig.recorder(host=host, roles="ws", size=8 * MiB, limit=2 * MiB) for host in (0, 1)]
    for recorder in recorders:
        recorder.do("work")
    for delay_ms in range(2, 22, 2):  # Each way, as when other hosts keep its queues full.
        rig.shape("donor0", delay_us=1000 * delay_ms)
        rig.await_progress(100)
    rig.outlast_grace()
    rig.verify()
    assert not re.findall("donor. is (?:late|far slower|deaf|leaving requests)", "".join(rig.logs().values()))
