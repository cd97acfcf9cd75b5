"""Memory is granted only where it can be kept, and a refusal names its cause."""

import sys

import pytest

from local_cluster import GiB, MiB
from runs import ask, next_line


def grab(rig, **terms):
    """Allocates until it is refused, and writes all that it got."""
    return rig.recorder(**{"roles": "w", "size": 4 * GiB, "piece": 4 * MiB, "run_class": "latency", **terms})


def test_full_donors_refuse_and_grants_resume_when_room_returns(make_rig):
    rig = make_rig(donors=3, donor_mib=64)
    first = grab(rig)
    assert first.refusals() == ["capacity"] and first.granted_bytes() >= 48 * MiB
    assert rig.report_of("host0")["refusals"]["capacity"] > 0
    first.finish()
    second = grab(rig, plain=True)
    assert second.refusals() == ["ENOMEM"] and second.granted_bytes() >= 16 * MiB
    third = grab(rig)
    assert third.refusals() == ["capacity"] and third.granted_bytes() <= 4 * MiB
    rig.add_donor(64)  # A grant needs two donors, so some copies must first move to the new one.
    rig.wait_for(lambda status: any(donor["committed_bytes"] <= 32 * MiB for donor in status["donors"][:3]))
    assert grab(rig).granted_bytes() > 4 * MiB
    rig.verify(refusals=True)


FLEETS = {"three": ([48] * 3, None), "four": ([64] * 4, None), "unequal": ([160, 80, 80, 48, 32], None),
          "one giant": ([256, 48, 48], None), "two domains": ([48] * 4, "aabb"), "lopsided": ([48] * 5, "abbbc"),
          "lopsided, in the wide domain": ([48] * 5, "aaabc")}


@pytest.mark.parametrize("fleet", FLEETS)
def test_a_full_fleet_has_room_to_repair_its_largest_donor(make_rig, fleet):
    sizes, domains = FLEETS[fleet]
    rig = make_rig(donors=len(sizes), donor_mib=sizes, domains=domains)
    recorder = grab(rig)
    assert recorder.refusals() == ["capacity"] and recorder.granted_bytes() > 0
    rig.kill("donor0")
    rig.verify(refusals=True)


def test_a_host_daemon_that_starts_after_a_death_keeps_the_same_room_back(make_rig):
    rig = make_rig(donors=3, donor_mib=[96, 96, 32])
    rig.kill("donor2")
    witnessed = grab(rig)
    witnessed.finish()
    rig.restart("host0")
    rig.await_health()
    assert 0 < grab(rig).granted_bytes() == witnessed.granted_bytes() <= 32 * MiB
    rig.verify(refusals=True)


def test_a_drain_that_is_cancelled_leaves_room_for_repair(make_rig):
    rig = make_rig(donors=3, donor_mib=[96, 96, 32])
    rig.cli("drain", "donor2")
    rig.wait_for(lambda status: "draining" in [donor["state"] for donor in status["hosts"][0]["donors"]])
    assert grab(rig).granted_bytes() > 0
    rig.cli("drain", "donor2", "--cancel")
    rig.kill("donor0")
    rig.verify(refusals=True)


def test_a_drained_donor_that_returns_is_not_filled_while_its_copies_take_the_room_for_repair(make_rig):
    rig = make_rig(donors=4, donor_mib=[512, 512, 128, 128], domains=list("aabb"))
    grab(rig, roles="r")
    rig.cli("drain", "donor3")
    rig.cli("drain", "donor3", "--cancel")
    rig.wait_for(lambda status: "draining" not in [donor["state"] for donor in status["hosts"][0]["donors"]])
    grab(rig, roles="r")
    rig.kill("donor3")
    rig.verify(refusals=True)


def test_hosts_that_race_for_the_last_room_lose_nothing(make_rig):
    rig = make_rig(donors=3, hosts=3, donor_mib=96)
    for host in range(3):
        rig.recorder(host=host, roles="aaa", size=4 * MiB, limit=2 * MiB)
    for recorder in rig.recorders:
        recorder.do("work")
    rig.await_progress()
    rig.restart("donor0", empty=True)
    rig.await_progress()
    assert rig.verify(refusals=True)["refusals"] > 0


def test_one_failure_domain_is_not_enough(make_rig):
    rig = make_rig(donors=3, domains="aaa")
    assert grab(rig).refusals() == ["replicas"]
    rig.add_donor(domain="b")
    rig.await_health()
    assert rig.recorder().refusals() == []
    rig.verify(refusals=True)


def test_a_whole_failure_domain_is_destroyed(make_rig):
    rig = make_rig(donors=5, domains="aaabb")
    rig.load()
    rig.restart("donor0", "donor1", "donor2", empty=True)
    rig.await_progress()
    rig.verify()


def test_allocation_is_refused_while_a_second_donor_is_away(make_rig):
    rig = make_rig(donors=2)
    rig.kill("donor0")
    assert rig.recorder().refusals() == ["replicas"]
    rig.start_node("donor0")
    rig.await_health()
    assert rig.recorder().refusals() == []
    rig.verify(refusals=True)


def test_a_donor_that_was_down_is_asked_before_an_allocation_is_refused(make_rig):
    """By then the host's own heartbeats to it are half a second apart."""
    rig = make_rig(donors=2)
    for _ in range(3):
        rig.kill("donor0")
        rig.outlast_grace()
        rig.revive("donor0")
        assert rig.recorder(size=4 * MiB).refusals() == []
        rig.await_health()
    rig.verify()


def test_batch_work_leaves_room_for_services(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    for _ in range(3):
        assert grab(rig, run_class="batch").refusals() == ["capacity"]
    assert grab(rig, run_class="latency").granted_bytes() > 0
    rig.verify(refusals=True)


def test_limits_of_a_run_and_of_a_process(make_rig):
    rig = make_rig(process_commit_limit="48M")
    for limit, granted in (16 * MiB, 16 * MiB), (0, 48 * MiB), (GiB, 48 * MiB):
        recorder = grab(rig, commit_limit=limit)
        assert (recorder.refusals(), recorder.granted_bytes()) == (["limit"], granted)
    rig.verify(refusals=True)


@pytest.mark.parametrize("held_mib, call", [(0, "mmap.mmap(-1, 500 << 20, mmap.MAP_PRIVATE)"),
                                            (200, "os.fork() or os._exit(0)")], ids=["mmap", "fork"])
@pytest.mark.at_once
def test_a_call_waits_for_the_memory_that_donors_are_taking(make_rig, held_mib, call):
    rig = make_rig(donors=2, donor_mib=32 + held_mib * 5 // 4)
    script = f"import mmap, os; held = mmap.mmap(-1, {held_mib * MiB + 1}, mmap.MAP_PRIVATE); print('ready'); input()"
    program = rig.start([sys.executable, "-uc", f"{script}; {call}; print('granted')"])
    assert next_line(program) == "ready"
    for donor in rig.donors:
        rig.configure(donor, size="640M")
    rig.restart(*rig.donors)
    assert ask(program, "go") == "granted"
