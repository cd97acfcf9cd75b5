"""A page that a thread has discarded by itself reads as zeros, whichever daemon learns of that."""

from local_cluster import MiB
from moments import MADVISE, take_over_during_call


def test_a_service_is_stopped_in_a_discard_while_its_daemon_is_replaced(rig):
    service = rig.recorder("service", plain=True, roles="dd", size=MiB, reserve=16 * MiB, limit=16 * MiB).do("work")
    for _ in range(4):
        service.await_progress()
        take_over_during_call(rig, service, MADVISE)
    rig.verify()
