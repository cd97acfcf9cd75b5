"""Donors that answer heartbeats and do little else, and paths that carry only some packets."""

import contextlib
import time

import pytest

from local_cluster import MiB, execute, wait_until
from record import CLIENTS

LONGEST_STALL = 1
NAMED_WITHIN = 10


def set_mtu(mtu):
    """Loopback would otherwise pass a segmented send to the filters as one packet."""
    execute(f"ip link set lo mtu {mtu} gso_max_segs 1".split())


@contextlib.contextmanager
def rules(hook, *lines):
    execute(["nft", f"table ip faults {{ chain {hook} {{ type filter hook {hook} priority 0;",
             *(f"{line};" for line in lines), "}; }"])
    yield
    execute(["nft", "delete table ip faults"])


def firewalled(rig, donors):
    return rules("input", *(f"ip daddr {rig.ip(donor)} udp dport != 7400 drop" for donor in donors))


@contextlib.contextmanager
def slowed(*matches):
    """The packets of each match have a link of 20 Mbit/s."""
    execute("tc qdisc add dev lo root handle 1: htb".split())
    for index, _ in enumerate(matches, 1):
        execute(f"tc class add dev lo parent 1: classid 1:{index} htb rate 20mbit quantum 9000".split())
        execute(f"tc qdisc add dev lo parent 1:{index} bfifo limit 256k".split())
    with rules("output", *(f"{match} meta priority set {0x10000 + index}" for index, match in enumerate(matches, 1))):
        yield
    execute("tc qdisc del dev lo root".split())


def problem(status, code):
    return next((problem["what"] for problem in status["problems"] if problem["code"] == code), "")


def await_named(rig, code, *words):
    rig.wait_for(lambda status: all(word in problem(status, code) for word in words), NAMED_WITHIN)


def copies_on(rig, donor):
    return next(view["copies"] for view in rig.report_of("host0")["donors"] if view["name"] == donor)


def verify_stalls(rig):
    figures = rig.verify()
    assert max(figures[f"longest_{kind}_seconds"] for kind in ("read", "write", "allocate")) < LONGEST_STALL


def do_without_donor0(rig, fault, cause):
    with fault:
        rig.recorder("newcomer", piece=4 * MiB).do("work")
        rig.await_progress()
        await_named(rig, "DONOR_AILING", "donor0", cause)
        wait_until(lambda: copies_on(rig, "donor0") == 0, what="its copies to leave")
        rig.await_two_copies()
    rig.wait_for(lambda status: status["health"] == "ok", NAMED_WITHIN)
    rig.recorder("later", size=96 * MiB)
    assert copies_on(rig, "donor0") > 0
    verify_stalls(rig)


@pytest.mark.timed
def test_a_donor_whose_bulk_port_is_firewalled(rig):
    rig.load(roles="rwsa")
    do_without_donor0(rig, firewalled(rig, ["donor0"]), "firewall")


@pytest.mark.parametrize("way", ["daddr", "saddr"])
@pytest.mark.timed
def test_a_donor_on_a_slow_link(rig, way):
    set_mtu(9000)
    rig.load(roles="rwsa")
    do_without_donor0(rig, slowed(f"ip {way} {rig.ip('donor0')}"), "slower")


@pytest.mark.parametrize("nodes", [["donor0"], None], ids=["one", "all"])
@pytest.mark.timed
def test_paths_that_drop_large_packets_get_small_ones_and_repair_too(rig, nodes):
    set_mtu(9000)
    rig.load(roles="rwsa")
    ips = ", ".join(map(rig.ip, nodes or rig.others()))
    with rules("input", *(f"ip {way} {{ {ips} }} ip length > 1500 drop" for way in ("saddr", "daddr"))):
        rig.await_progress()
        await_named(rig, "PATH_NARROW", "host0 to donor0")
        rig.kill("donor1")
        rig.await_progress()
        rig.await_two_copies()
    rig.wait_for(lambda status: not problem(status, "PATH_NARROW"), NAMED_WITHIN)
    verify_stalls(rig)


@pytest.mark.timed
def test_routes_that_refuse_segmented_sends(own_network, make_rig, monkeypatch):
    """The refusal is a preloaded library's, since not every kernel has IPsec."""
    set_mtu(1500)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(CLIENTS / "libunsegmented.so"))
        rig = make_rig(donors=4)
    rig.load(roles="rwsa")
    rig.kill("donor1")
    rig.await_progress()
    verify_stalls(rig)
    assert "refuses segmented sends" in rig.logs()["host0"]


@pytest.mark.parametrize("fault", ["slow donors", "slow host", "firewalled host"])
def test_a_fault_that_all_donors_share_moves_no_copy(rig, fault):
    set_mtu(9000)
    rig.clean_recorder("idle", size=96 * MiB)
    reader = rig.clean_recorder(roles="rr", size=8 * MiB, limit=2 * MiB).do("work")
    with {"slow donors": slowed(*(f"ip saddr {rig.ip(donor)}" for donor in rig.donors)),
          "slow host": slowed(f"ip daddr {rig.ip('host0')}"),
          "firewalled host": firewalled(rig, rig.donors)}[fault]:
        rig.outlast_grace()
        time.sleep(2)
        reader.await_progress(100)
    rig.await_health()
    assert "slower" not in rig.logs()["host0"]
    assert rig.counter("pages_pulled") == 0
    rig.verify()


def test_an_allocation_waits_out_a_short_spell_in_which_no_donor_does_any_work(rig):
    rig.load(roles="rwa")
    with firewalled(rig, rig.donors):
        time.sleep(5)
    rig.await_progress()
    rig.verify()


def test_an_ailing_donor_is_the_last_resort_and_no_reason_to_stop_another(make_rig):
    set_mtu(9000)
    rig = make_rig(donors=3)
    rig.recorder(size=8 * MiB, limit=2 * MiB).do("work")
    rig.cli("ok-to-stop", "donor1")
    with slowed(f"ip daddr {rig.ip('donor0')}"):
        await_named(rig, "DONOR_AILING", "donor0")
        rig.running()[0].do("rest")
        wait_until(lambda: copies_on(rig, "donor0") == 0, what="its copies to leave")
        rig.await_two_copies()
        assert rig.cli("ok-to-stop", "donor1", check=False).returncode != 0
        rig.cli("ok-to-stop", "donor0")
        rig.kill("donor1")
        wait_until(lambda: copies_on(rig, "donor0") > 0, what="repair to turn to it")
        rig.await_two_copies()
    rig.verify()
