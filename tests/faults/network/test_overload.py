"""Late replies, congestion and loss cost time in proportion, and only while they last."""

import time

import pytest

from actors import Actor, assert_no_stall
from donors.test_ailing import set_mtu
from fleets import await_memory, fullest, holds_within
from local_cluster import wait_until
from network.test_bad_paths import run
from tunnelled import TunnelledRig


def rounds_a_second(actors, seconds):
    before, began = sum(actor.do("rounds") for actor in actors), time.monotonic()
    time.sleep(seconds)
    return (sum(actor.do("rounds") for actor in actors) - before) / (time.monotonic() - began)


@pytest.mark.known_bug("host-never-fills", shows="pages a round trip", depends_on_timing=True)
def test_a_process_writes_many_pages_in_a_long_round_trip(own_network, make_cluster):
    round_trip = 0.06
    rig = make_cluster(TunnelledRig, donors=4, donor_mib=1024, donor_mbit=10000, host_mbit=10000,
                       delay_us=int(round_trip / 4 * 1e6), polling_cores=0)
    services = [Actor(rig, "service", "map 48", reserve="2M", limit="2M", wait="sleep") for _ in range(12)]
    for service in services:
        service.do(f"thread; repeat {48 * 256}; write-on 1")
    wait_until(lambda: all(service.do("written") >= 2 for service in services), 60)
    time.sleep(1)
    pages = rounds_a_second(services, 3) * round_trip / len(services)
    assert pages > 2, f"each wrote {pages:.1f} pages a round trip"


@pytest.mark.known_bug("fork-crawls-beside-a-lossy-donor", shows="fork has not returned|a read waited",
                       depends_on_timing=True)
def test_a_lossy_donor_holds_up_neither_a_large_fork_nor_reads(make_rig):
    set_mtu(1500)
    rig = make_rig(donors=5, donor_mib=200 << 10, unbacked=True)
    service = Actor(rig, "service", f"map {100 << 10}", "write 32", "read 32", reserve="8M", limit="8M")
    lossy = fullest(rig)
    rig.cut([lossy], rig.others(lossy), percent=20)
    service.do("thread; repeat; read-any 32; sleep 200")
    answer = service.ask("helper", patience=10)  # With no loss it takes a fifth of a second.
    assert answer != "no answer", "the fork has not returned"
    assert answer == 0
    assert_no_stall([service], 0, "a read")


@pytest.mark.timed
@pytest.mark.known_bug("scans-crawl-after-congestion", shows="the scans still crawl", depends_on_timing=True)
def test_scans_regain_their_pace_after_congestion(make_rig):
    run("ip link set lo mtu 9000")
    rig = make_rig(donors=2, hosts=2, link=None, latency=None, polling_cores=0)
    await_memory(rig)
    scans = [Actor(rig, "scan", "fill 48", "read", host=host, limit="16M") for host in range(2)]
    for host in range(2):
        Actor(rig, "service", "fill 32", "thread 8; repeat; read-any; sleep 20", host=host, reserve="4M", limit="4M",
              wait="sleep")
    for scan in scans:
        scan.do("thread; repeat; read")

    def mib_a_second():
        def read():
            return sum(each["pages_read"] for each in wait_until(lambda: rig.partitions("scan"))) / 256

        before, began = read(), time.monotonic()
        time.sleep(2)
        return (read() - before) / (time.monotonic() - began)

    usual = mib_a_second()
    run("tc qdisc add dev lo root handle 1: htb direct_qlen 10000")
    for index, donor in enumerate(rig.donors, 1):
        run(f"tc class add dev lo parent 1: classid 1:{index} htb rate 100mbit quantum 9000",
            f"tc qdisc add dev lo parent 1:{index} bfifo limit 1000000",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip src {rig.ip(donor)} flowid 1:{index}")
    time.sleep(8)
    run("tc qdisc del dev lo root")
    enough = min(usual / 2, 12)  # Half of what the congested links passed.
    assert holds_within(10, lambda: mib_a_second() > enough), f"the scans still crawl, at under {enough:.0f} MiB/s"
