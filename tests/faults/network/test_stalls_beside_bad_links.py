"""No access waits a second while healthy donors have room, and donors that are merely busy count as healthy."""

import time

import pytest

from actors import Actor, assert_no_stall
from donors.test_ailing import NAMED_WITHIN, firewalled, rules, set_mtu
from fleets import await_memory, fullest, loads, problems
from network.test_unknown_link_rates import count_silences, shape_links_to_donors
from network.test_bad_paths import run
from tunnelled import TunnelledRig

shows_a_stall = {"shows": "an access waited", "depends_on_timing": True}


def start_writers(rig, mib, **terms):
    await_memory(rig)
    writers = [Actor(rig, "writer", f"fill {mib}", limit="2M", **terms) for _ in range(8)]
    rig.await_health()
    for writer in writers:
        writer.do("thread; repeat; write-any; sleep 150")
    return writers


def add_slow_link(mbit, queue_bytes):
    run("tc qdisc add dev lo root handle 1: htb direct_qlen 10000",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 9000",
        f"tc qdisc add dev lo parent 1:1 bfifo limit {queue_bytes}")


def behind_slow_link(rig, donors):
    addresses = ", ".join(map(rig.ip, donors))
    return rules("output", f"ip daddr {{ {addresses} }} ip saddr != {{ {addresses} }} meta priority set {0x10001}")


@pytest.mark.known_bug("starved-daemons-stall-accesses", **shows_a_stall)
def test_a_whole_rack_is_firewalled(make_rig):
    set_mtu(1500)
    rig = make_rig(donors=39, domains="abc" * 13, donor_mib=48, cache="128M")
    writers = start_writers(rig, 16, copies=3)
    with firewalled(rig, rig.donors[::3]):
        assert_no_stall(writers, 7)


@pytest.mark.known_bug("starved-daemons-stall-accesses", **shows_a_stall)
def test_a_donors_link_falls_to_2_mbit(make_rig):
    set_mtu(1500)
    rig = make_rig(donors=9, domains="abc" * 3, donor_mib=128, cache="128M", link=None, latency=None)
    writers = start_writers(rig, 24)
    add_slow_link(mbit=2, queue_bytes=256000)
    held = loads(rig)
    for donor in sorted(held, key=held.get, reverse=True)[:4]:
        with behind_slow_link(rig, [donor]):
            assert_no_stall(writers, 6)
        rig.await_health()


@pytest.mark.timed
def test_a_donors_answers_come_later_and_later(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=9, domains="abc" * 3, donor_mib=128, donor_mbit=1000, delay_us=20)
    service = Actor(rig, "service", "fill 32", "read", "read", "thread; repeat; read-any; sleep 300", reserve="4M",
                    limit="4M", wait="sleep")
    late = fullest(rig)
    for delay_ms in range(1, 750):  # Each way.
        rig.shape(late, delay_us=1000 * delay_ms)
        time.sleep(0.02)
    assert_no_stall([service], 5)


@pytest.mark.known_bug("late-donor-closes-the-window", **shows_a_stall)
def test_many_threads_write_beside_a_donor_that_stays_late(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=6, domains="abc" * 2, donor_mib=192, donor_mbit=1000, delay_us=20)
    services = [Actor(rig, f"service{number}", "fill 24", "thread 32; repeat; write-any; sleep 10000", reserve="8M",
                      limit="8M", wait="sleep") for number in range(5)]
    rig.shape(fullest(rig), delay_us=225_000)
    assert_no_stall(services, 8)


def test_a_host_learns_the_round_trip_of_a_donor_that_stays_late(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=6, domains="abc" * 2, donor_mib=192, donor_mbit=1000, delay_us=20)
    Actor(rig, "service", "fill 24", "thread 8; repeat; write-any; sleep 10000", reserve="8M", limit="8M", wait="sleep")
    rig.shape(fullest(rig), delay_us=100_000)
    time.sleep(6)
    longest = max(donor["round_trip_seconds"] for host in rig.status()["hosts"] for donor in host["donors"])
    assert longest > 0.1, f"its round trip is given as {longest} s"


@pytest.mark.timed
def test_a_rack_that_has_most_of_the_donors_stays_slow(make_rig):
    rig = make_rig(donors=5, domains="aaabc", cache="128M", link=None, latency=None)
    writers = start_writers(rig, 16) + start_writers(rig, 16)
    add_slow_link(mbit=10, queue_bytes=100000)
    with behind_slow_link(rig, rig.donors[:3]):
        time.sleep(NAMED_WITHIN)
        for writer in writers:
            writer.do("longest-ms")
        assert_no_stall(writers, 15)


@pytest.mark.known_bug("filling-hosts-wait-for-frames", **shows_a_stall)
def test_many_programs_fill_their_memory_at_once_over_slow_links(make_rig):
    rig = make_rig(hosts=4, donor_mib=4096, unbacked=True, cache="256M", link=None, latency="700us")
    terms = [{"limit": "4M"}] + [{"reserve": "2M", "limit": "2M"}] * 3
    fillers = [Actor(rig, "filler", "map 12", host=host, **own) for host in range(4) for own in terms * 9]
    shape_links_to_donors(rig)
    for filler in fillers:
        filler.do(f"thread; repeat {12 * 256}; write-on 1")
    assert_no_stall(fillers, 10)


@pytest.mark.known_bug("full-donor-links-cause-a-storm", shows="no node failed", depends_on_timing=True)
def test_many_programs_write_to_donors_whose_links_pass_few_packets(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=4, hosts=2, donor_mbit=1000)
    writers = [Actor(rig, "writer", "map 12", host=host, reserve="1M", limit="1M") for host in range(2)
               for _ in range(16)]
    before = count_silences(rig)
    for donor in rig.donors:
        rig.shape(donor, packet_us=4000)
    for writer in writers:
        writer.tell("thread; repeat; write-on 1")
    time.sleep(8)
    silences = count_silences(rig) - before
    assert silences == 0, f"no node failed, but donors were called silent {silences} times"


@pytest.mark.known_bug("cold-start-makes-single-copies", shows="no node failed", depends_on_timing=True)
def test_jobs_start_together_over_slow_links_after_a_rest(make_rig):
    rig = make_rig(hosts=8, cache="32M", link=None, latency=None)
    shape_links_to_donors(rig)

    def silences_in_a_wave():
        before, jobs = count_silences(rig), [Actor(rig, "job", "map 12", host=host, limit="8M") for host in range(8)]
        for job in jobs:
            job.tell("write")
        for job in jobs:
            assert job.answer() == 0
            job.kill()
        return count_silences(rig) - before

    silences_in_a_wave()
    for _ in range(2):
        time.sleep(4)
        assert not silences_in_a_wave(), "no node failed, but writes went around a silent donor"


def test_status_reports_no_wait_once_the_program_runs_again(make_rig):
    rig = make_rig(donors=2)
    job = Actor(rig, "job", "fill 32", "read", limit="4M")
    for seconds in 3.8, 3.95, 4.1:
        for donor in rig.donors:
            rig.pause(donor)
        assert job.ask("read-any 0 20", patience=seconds) == "no answer"
        for donor in rig.donors:
            rig.resume(donor)
        assert job.answer() == 0
        time.sleep(0.02)
        assert "LONG_WAIT" not in problems(rig), "the wait is over"
