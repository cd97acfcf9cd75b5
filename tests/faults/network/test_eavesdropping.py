"""What somebody learns who has no key, and sees the traffic."""

import socket

import pytest

ETH_P_IP = 0x0800


@pytest.mark.known_bug("cluster-key-is-all-the-trust", shows="in the clear")
def test_no_name_can_be_read_on_the_network(make_rig):
    make_rig(donors=2, donor_mib=16)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind(("lo", ETH_P_IP))
        tap.settimeout(30)
        assert not any(b"host0" in tap.recv(65536) for _ in range(200)), "a name travels in the clear"
