"""Networks that reorder and repeat packets, among all the nodes."""

import pytest

from local_cluster import MiB
from record import PATIENCE
from tunnelled import TunnelledRig


@pytest.fixture
def rig(own_network, make_cluster):
    """The programs are small, so that a stray write or read meets a page that has changed since."""
    rig = make_cluster(TunnelledRig, donors=4, donor_mbit=2000, queue_kib=65536, delay_us=20, polling_cores=0)
    rig.recorder("plain", plain=True, roles="wsf", size=4 * MiB, limit=2 * MiB)
    rig.recorder("library", roles="wa", size=4 * MiB, limit=2 * MiB, reserve=MiB)
    for node in rig.others():
        rig.shape(node, stray_percent=10)
    for recorder in rig.recorders:
        recorder.do("work")
    rig.await_progress()
    return rig


def verify(rig):
    rig.await_progress()
    for node in rig.others():
        rig.shape(node)
    rig.verify()
    *_, strayed = map(int, rig.tunnel.communicate(timeout=PATIENCE)[0].split())
    assert strayed > 500


def test_a_donor_is_destroyed_while_packets_stray(rig):
    rig.kill("donor0")
    rig.await_progress()
    rig.await_two_copies()
    verify(rig)


def test_packets_stray_past_the_restarts_of_their_senders_and_receivers(rig):
    for node in "host0", "donor0", "host0", "donor1":
        rig.restart(node)
        rig.shape(node, stray_percent=10)
        rig.await_progress(300)
    verify(rig)
