"""Room that a run has reserved on donors stays its own, and operators see the rest run out."""

import re
import sys

import pytest

from actors import Actor, Service
from fleets import lose
from local_cluster import MiB, execute
from repair.test_room_for_repair import await_down
from runs import ask, next_line

TAKER = """
import mmap, sys
pieces = []
print("ready", flush=True)
for line in sys.stdin:
    del pieces[int(line):]
    try:
        while len(pieces) < int(line):
            pieces.append(mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE))
            pieces[-1][0] = pieces[-1][-1] = 1
    except OSError:
        pass
    print(len(pieces), flush=True)
"""
ROOM = "64M"
PIECES = 10  # That fit in it beside the interpreter.


def start(rig, name, **terms):
    program = rig.start([sys.executable, "-c", TAKER], name=name, **terms)
    assert next_line(program) == "ready"
    return program


def hold(program, pieces):
    """Gives how many it then has."""
    return int(ask(program, str(pieces)))


def start_hoarder(rig):
    hoarder = start(rig, "hoarder", host=1, **{"class": "latency"})
    assert hold(hoarder, 999) < 999
    return hoarder


@pytest.mark.parametrize("donors, donor_mib, commit", [(2, 128, "map"), (4, 96, "touch"), (10, 32, "map")])
@pytest.mark.at_once
def test_no_neighbour_takes_reserved_room_through_restarts_and_a_death(make_rig, donors, donor_mib, commit):
    rig = make_rig(donors=donors, hosts=2, donor_mib=donor_mib)
    service = start(rig, "service", reserve_room=ROOM, commit=commit)
    hoarder = start_hoarder(rig)
    assert hold(service, PIECES) == PIECES
    hold(service, 0)
    rig.wait_for(lambda status: status["reserved_room_bytes"] >= (PIECES - 1) * 4 * MiB)
    rig.kill("host0")
    rig.restart(*rig.donors)
    rig.wait_for(lambda status: rig.entry(status, "host1").get("single_copy_bytes") == 0)
    hold(hoarder, 999)
    rig.start_node("host0")
    rig.await_two_copies()
    if donors > 2:
        rig.kill("donor1")
        await_down(rig, "donor1")
    hold(hoarder, 999)
    assert hold(service, PIECES) == PIECES
    rig.await_two_copies()


@pytest.mark.at_once
def test_room_reserved_with_three_copies_is_granted_with_two_until_a_third_fits(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    service = start(rig, "service", reserve_room=ROOM, copies=3)
    rig.kill("donor1")
    await_down(rig, "donor1")
    assert hold(service, PIECES) == PIECES
    rig.await_problem("THIRD_COPY_MISSING")
    rig.start_node("donor1", empty=True)
    rig.wait_for(lambda status: rig.entry(status, "donor1").get("committed_bytes", 0) >= PIECES * 4 * MiB)


@pytest.mark.parametrize("step", ["take 64", "child"])
def test_third_copies_give_way_to_reserved_room(make_rig, step):
    """Every extent needs a place outside x, and the other run's take two each."""
    rig = make_rig(donors=7, donor_mib=256, domains="abcdxxx", unbacked=True)
    service = Service(rig, "service", "fill 24", reserve_room="104M", limit="4M")
    other = Service(rig, "other", "map 240", copies=3, limit="4M")
    rig.cli("drain", "donor3")
    rig.kill("donor0")
    rig.wait_for(lambda status: status["single_copy_bytes"] == status["missing_third_bytes"] == 0 and
                 rig.entry(status, "donor1").get("committed_bytes", 0) >= 240 * MiB)
    assert isinstance(service.ask(step), int), "it was refused its reserved room"
    other.do("read 0 16")


def test_they_go_on_giving_way_for_as_long_as_it_takes(make_rig):
    """Their host is so far away that this takes longer than an allocation waits in vain."""
    rig = make_rig(donors=7, donor_mib=8192, domains="abcdxxx", hosts=2, unbacked=True)
    service = Service(rig, "service", "map 768", reserve_room="3328M", limit="4M")
    Service(rig, "other", "fill 7680 1024", copies=3, limit="4M", host=1)
    rig.cli("drain", "donor3")
    rig.kill("donor0")
    rig.wait_for(lambda status: status["single_copy_bytes"] == status["missing_third_bytes"] == 0 and
                 rig.entry(status, "donor1").get("committed_bytes", 0) >= 7680 * MiB)
    rig.kill("host1")
    rig.configure("host1", inject_latency="30ms")
    rig.start_node("host1")
    rig.await_health()
    assert isinstance(service.ask("map 2432"), int), "it was refused its reserved room"


@pytest.mark.known_bug("fork-without-thirds-makes-no-room", shows="it was refused", depends_on_timing=True)
def test_they_give_way_to_a_fork_that_has_no_third_copies_itself(make_rig):
    rig = make_rig(donors=5, donor_mib=[1536, 2048, 3072, 1024, 1024], domains="abcdd", hosts=2, unbacked=True)
    service = Actor(rig, "service", reserve_room="584M", copies=3, limit="1M", attach="at-once")
    Service(rig, "other", "hoard", copies=3, limit="1M", host=1)
    for donor in "donor4", "donor2":
        lose(rig, donor, host="host1")
        rig.await_two_copies()
    assert isinstance(service.ask("fill 280 1024; child"), int), "it was refused its reserved room"


def test_reserved_room_outlasts_the_arrival_of_a_small_third_donor(make_rig):
    rig = make_rig(donors=2, donor_mib=256, unbacked=True)
    service = Service(rig, "service", "take 4", reserve_room="80M", limit="4M")
    Service(rig, "other", "take 100", limit="4M")
    rig.add_donor(64)
    rig.await_health()
    assert isinstance(service.ask("take 64"), int), "it was refused its reserved room"


def test_copies_move_if_reserved_room_is_left_in_one_rack(make_rig):
    rig = make_rig(donors=6, donor_mib=512, domains="aabbcc", hosts=2)
    service = Actor(rig, "service", "map 4", reserve_room="280M", limit="4M", attach="at-once")
    Actor(rig, "job", "fill 720 1024", limit="4M", host=1)
    for donor in "donor0", "donor2":
        lose(rig, donor, host="host1")
        rig.outlast_grace()
        rig.await_two_copies()
    assert isinstance(service.ask("map 272"), int), "it was refused its reserved room"


@pytest.mark.at_once
def test_a_reservation_is_refused_unless_it_fits_and_can_be_changed(make_rig):
    rig = make_rig(donors=3, hosts=2, donor_mib=128)
    start(rig, "service")
    hoarder = start_hoarder(rig)
    refused = execute([*rig.prefix(reserve_room=ROOM), "true"], check=False)
    assert refused.returncode == 125 and 'largest holders are "hoarder" on host1' in refused.stderr
    assert "cannot reserve room" in rig.cli("set", "service", "--reserve-room", ROOM, check=False).stderr
    most = hold(hoarder, 999)
    hold(hoarder, 0)
    rig.wait_for(lambda status: status["latency_room_bytes"] >= 64 * MiB)
    rig.cli("set", "service", "--reserve-room", ROOM)
    assert hold(hoarder, 999) <= most - PIECES
    rig.cli("set", "service", "--reserve-room", "0")
    rig.wait_for(lambda status: status["reserved_room_bytes"] == 0)
    assert hold(hoarder, 999) >= most


@pytest.mark.at_once
def test_configured_room_is_taken_once_it_fits_and_kept_without_a_run(make_rig):
    rig = make_rig(donors=3, hosts=2, donor_mib=128)
    hoarder = start_hoarder(rig)
    rig.cli("set-host", "host0", "--reserve", f"service=8M+{ROOM}")
    rig.await_problem("ROOM_UNRESERVED")
    hold(hoarder, 0)
    rig.wait_for(lambda status: any(room["reserved_bytes"] == 64 * MiB
                                    for room in rig.entry(status, "host0").get("reserved_rooms", [])))
    hold(hoarder, 999)
    rig.kill("donor2")
    rig.restart("host0")
    await_down(rig, "donor2")
    rig.await_two_copies()
    hold(hoarder, 999)
    assert hold(start(rig, "service"), PIECES) == PIECES


@pytest.mark.at_once
def test_status_shows_the_room_that_is_left_and_who_has_the_rest(make_rig):
    rig = make_rig(donors=3, hosts=2, donor_mib=128)
    job, service = start(rig, "job", host=1), start(rig, "service", **{"class": "latency"})
    hold(job, 1), hold(service, 1)
    status = rig.status_of_all_donors()
    assert "ROOM_LOW" not in str(status["problems"])
    left = status["batch_room_bytes"] // (4 * MiB)
    assert hold(job, left) == left
    assert "REFUSED" not in str(rig.await_problem("ROOM_LOW")["problems"])
    assert hold(job, 999) == 1 + left
    left = rig.status_of_all_donors()["latency_room_bytes"] // (4 * MiB)
    assert hold(service, 999) == 1 + left > 1
    text = rig.cli("status").stdout
    assert "Services can get 0 B more" in text and re.search(r"job +host1 +[\d.]+ [KM]iB +[\d.]+ MiB +-", text)
    assert re.search(r'service +host0 .*largest holders are "job" on host1 \([\d.]+ MiB\), "service" on host0', text)
