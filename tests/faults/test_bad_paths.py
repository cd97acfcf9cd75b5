"""Paths that pass heartbeats and trials but not the real work."""

import contextlib
import re

import pytest

from check import has_two_copies
from local_cluster import MiB, execute
from rig import Rig
from test_ailing import await_named, problem, rules, set_mtu, verify_stalls


def run(*commands):
    for command in commands:
        execute(command.split())


@contextlib.contextmanager
def short_queue(rig, donor, kib):
    """The link to it has 1 Gbit/s, and drops the tail of any longer burst."""
    run("tc qdisc add dev lo root handle 1: htb direct_qlen 10000",
        "tc class add dev lo parent 1: classid 1:1 htb rate 100gbit burst 1m cburst 1m quantum 9000",
        f"tc qdisc add dev lo parent 1:1 tbf rate 1gbit burst 4000 limit {kib}k")
    with rules("output", f"ip daddr {rig.ip(donor)} meta priority set {0x10001}"):
        yield
    run("tc qdisc del dev lo root")


def small_frames(node):
    """It has an MTU of 1500 and knows it. The others have 9000, and are not told."""
    set_mtu(9000)
    run("ip rule add pref 2 lookup local", "ip rule del pref 0", f"ip rule add pref 1 from {Rig.ip(node)} lookup 1",
        "ip route add local 127.0.0.0/8 dev lo mtu 1500 table 1")
    return rules("input", f"ip daddr {Rig.ip(node)} ip length > 1500 drop")


def lossy(rig, donor):
    return rules("input", f"ip daddr {rig.ip(donor)} numgen random mod 100 < 5 drop")


def bad_flows(rig, donor):
    """Of the host's sockets, only the first, which sends heartbeats and trials, reaches that donor's bulk port."""
    sockets = re.findall(rf":(\d+) .*pid={rig.pid('host0')},fd=(\d+)", execute(["ss", "-Huanp"]).stdout)
    first, _ = min(sockets, key=lambda socket: int(socket[1]))
    return rules("input", f"ip saddr {rig.ip('host0')} ip daddr {rig.ip(donor)} "
                          f"udp sport != {{ {first}, 7400 }} udp dport != 7400 drop")


def start_writers(rig):
    set_mtu(1500)
    rig.recorder(roles="sa", size=64 * MiB, limit=8 * MiB).do("work")


def test_writes_get_through_a_short_queue(rig):
    start_writers(rig)
    with short_queue(rig, "donor0", 48):
        rig.await_progress(20000)
    verify_stalls(rig)


@pytest.mark.parametrize("fault", [lossy, pytest.param(bad_flows, marks=pytest.mark.known_bug(
    "one-bad-flow-hangs-writes", shows=r"assert [\d.]+ < 1\b", depends_on_timing=True))])
def test_a_donor_that_passes_trials_and_loses_writes_is_gone_around_and_named(rig, fault):
    start_writers(rig)
    with fault(rig, "donor0"):
        rig.wait_for(lambda status: "donor0" in problem(status, "DONOR_AILING"))
        rig.await_progress()
    verify_stalls(rig)


def test_repair_gets_through_a_short_queue(make_rig):
    set_mtu(1500)
    rig = make_rig(donors=3)
    rig.recorder(roles="r", size=64 * MiB)
    with short_queue(rig, "donor0", 32):
        rig.kill("donor1")
        rig.outlast_grace()
        rig.wait_for(has_two_copies, 20)
    rig.verify()


def test_a_host_with_smaller_frames_than_its_donors_gets_small_replies(own_network, make_rig):
    with small_frames("host0"):
        rig = make_rig(donors=3)
        rig.recorder(roles="r", size=8 * MiB, limit=2 * MiB).do("work")
        await_named(rig, "PATH_NARROW", "host0 to donor0")
        rig.await_progress()
        rig.verify()


def test_a_donor_with_smaller_frames_than_its_peers_is_filled(own_network, make_rig):
    with small_frames("donor2"):
        rig = make_rig(donors=2)
        rig.recorder(roles="r", size=96 * MiB)
        rig.add_donor()
        rig.await_health()
        rig.kill("donor0")
        rig.outlast_grace()
        rig.wait_for(has_two_copies, 20)
        rig.verify()
