"""A network may limit the class that services' reads are marked with, and drop the excess."""

import pytest

from actors import Actor, assert_no_stall
from donors.test_ailing import rules, set_mtu


@pytest.mark.timed
def test_a_services_reads_get_past_a_policer(make_rig):
    set_mtu(1500)
    rig = make_rig(donors=4, link=None, latency=None)
    services = [Actor(rig, "service", "fill 16", "read", "read", reserve="2M", limit="2M", wait="sleep")
                for _ in range(4)]
    for service in services:
        service.do("thread 4; repeat; read-any")
    with rules("input", "ip dscp 20 limit rate over 2500 kbytes/second drop"):
        assert_no_stall(services, 6)
