"""What somebody learns who has no key, and sees the traffic."""

import socket
import threading

from local_cluster import MiB, wait_until

ETH_P_IP = 0x0800


def test_no_name_can_be_read_on_the_network(make_rig):
    """Through heartbeats, status, a command, and the rescue of a paused host's pages."""
    names, seen, done = [b"host0", b"donor1", b"hushed-rack", b"hushed-run"], set(), threading.Event()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind(("lo", ETH_P_IP))
        tap.settimeout(30)

        def listen():
            while not done.is_set():
                packet = tap.recv(65536)
                seen.update(name for name in [*names, b"\x4c\xfe"] if name in packet)

        listener = threading.Thread(target=listen)
        listener.start()
        try:
            rig = make_rig(donors=3, donor_mib=64, domains=[f"hushed-rack{index}" for index in range(3)])
            rig.clean_recorder("hushed-run", size=8 * MiB)
            rig.cli("set", "hushed-run", "--limit=8M")
            rig.pause("host0")
            victim = max(rig.donors, key=lambda donor: rig.report_of(donor)["committed_bytes"])
            rig.kill(victim)
            wait_until(lambda: rig.counter("pages_pulled"))
        finally:
            done.set()
            listener.join()
    assert seen == {b"\x4c\xfe"}, "only the envelope's magic may travel in the clear"
