"""Paths that pass heartbeats and trials but not the real work."""

import contextlib
import re
from pathlib import Path

import pytest

from check import has_two_copies
from local_cluster import MiB, execute, wait_until
from record import PATIENCE
from rig import Rig
from donors.test_ailing import await_named, problem, rules, set_mtu, verify_stalls

EPHEMERAL_PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")  # Each network namespace has its own.
ANSWERS = "5, 7, 9, 10, 15, 17"  # Their purposes; see docs/protocol.md.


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


def host_ports(rig):
    """Those that it calls from, in the order of their opening. The first sends heartbeats and trials."""
    sockets = re.findall(rf":(\d+) .*pid={rig.pid('host0')},fd=(\d+)", execute(["ss", "-Huanp"]).stdout)
    return [port for port, _ in sorted(sockets, key=lambda socket: int(socket[1])) if port != "7400"]


def bad_flows(rig, donor):
    """Of the host's sockets, only the first reaches that donor's bulk port."""
    first = host_ports(rig)[0]
    return rules("input", f"ip saddr {rig.ip('host0')} ip daddr {rig.ip(donor)} "
                          f"udp sport != {{ {first}, 7400 }} udp dport != 7400 drop")


def start_writers(rig):
    set_mtu(1500)
    rig.recorder(roles="sa", size=64 * MiB, limit=8 * MiB).do("work")


@pytest.mark.timed
def test_writes_get_through_a_short_queue(rig):
    start_writers(rig)
    with short_queue(rig, "donor0", 48):
        rig.await_progress(20000)
    verify_stalls(rig)


@pytest.mark.parametrize("fault", [lossy, bad_flows])
@pytest.mark.timed
def test_a_donor_that_passes_trials_and_loses_writes_is_gone_around_and_named(rig, fault):
    start_writers(rig)
    with fault(rig, "donor0"):
        rig.wait_for(lambda status: "donor0" in problem(status, "DONOR_AILING"))
        rig.await_progress()
    verify_stalls(rig)


def test_writes_find_another_flow_to_a_donor_that_cannot_be_gone_around(make_rig):
    """Workers come and go, so all port numbers are dead but the first, and those that the kernel gives from now."""
    EPHEMERAL_PORTS.write_text("30000 39999")
    rig = make_rig(donors=2)
    start_writers(rig)
    dead = f"udp sport 30000-39999 udp sport != {{ {host_ports(rig)[0]}, 7400 }} udp dport != 7400"
    EPHEMERAL_PORTS.write_text("40000 49999")
    with rules("input", f"ip saddr {rig.ip('host0')} ip daddr {rig.ip('donor0')} {dead} drop"):
        rig.await_progress(20000)
        rig.verify()


def test_an_idle_hosts_trials_find_another_flow(make_rig):
    EPHEMERAL_PORTS.write_text("30000 39999")
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder()
    first = host_ports(rig)[0]
    EPHEMERAL_PORTS.write_text("40000 49999")
    with rules("input", f"ip saddr {rig.ip('host0')} ip daddr {rig.ip('donor0')} "
                        f"udp sport {first} udp dport != 7400 drop"):
        wait_until(lambda: max(map(int, host_ports(rig))) >= 40000 or "donor0 is down" in rig.logs()["host0"],
                   PATIENCE, what="a trial to meet the fault")
        recorder.do("work")
        rig.await_progress(20000)
        rig.verify()


def dead_flows_to(rig, nodes, spared=7400):
    """No answer reaches the sockets that they have opened so far."""
    EPHEMERAL_PORTS.write_text("40000 49999")
    return rules("input", f"ip daddr {{ {', '.join(map(rig.ip, nodes))} }} udp dport 30000-39999 "
                          f"udp dport != {{ {spared}, 7400 }} @th,88,8 {{ {ANSWERS} }} ip saddr 127.0.1.0/24 drop")


def test_reads_find_another_flow_to_donors_that_answer_heartbeats(make_rig):
    EPHEMERAL_PORTS.write_text("30000 39999")
    rig = make_rig(donors=2)
    rig.recorder(roles="r", reserve=2 * MiB).do("work").await_progress()
    with dead_flows_to(rig, ["host0"], spared=host_ports(rig)[0]):
        rig.await_progress(5000)
        rig.verify()


def test_a_repair_finds_another_flow_between_donors_that_do_not_hear_each_other(make_rig):
    EPHEMERAL_PORTS.write_text("30000 39999")
    rig = make_rig(donors=3)
    rig.clean_recorder()
    with dead_flows_to(rig, rig.donors):
        rig.kill("donor1")
        rig.outlast_grace()
        rig.await_two_copies()
        rig.verify()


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
