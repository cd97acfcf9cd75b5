"""No run's habits take a neighbour's fair share, or more than the host has."""

import time

import pytest

from actors import Actor, Service
from cache.test_reservations_in_cgroups import SERVE
from fleets import holds_within, problems
from local_cluster import MiB, wait_until
from record import unshared_bytes
from tenants import assert_comes_to, assert_keeps


def within_rounds(actor, condition):
    """Fails if it is still false after the rounds that 8 s allow. On busy cores they come later, but no more."""
    before = actor.do("rounds")

    def holds():
        rounds = actor.do("rounds") - before
        assert (outcome := condition()) or rounds < 11_000, f"{actor.name} has {actor.mib():.0f} MiB"
        return outcome

    return holds


def test_a_job_that_writes_as_fast_as_its_link_allows_comes_down_to_a_new_limit(make_rig):
    rig = make_rig(link="400Mbit")
    job = Actor(rig, "job", "fill 80", "thread 8; repeat; write-any")
    rig.cli("set", "job", "--limit", "8M")
    assert holds_within(20, within_rounds(job, lambda: job.mib() <= 32)), f"it still has {job.mib():.0f} MiB"


def test_a_service_that_writes_as_fast_as_its_link_allows_makes_room_for_another(make_rig):
    rig = make_rig(link="400Mbit", cache="32M")
    Service(rig, "writer", "fill 64", "thread 4; repeat; write-any")
    newcomer = Service(rig, "newcomer", "map 12", "thread; write; repeat; read-any; sleep 100")
    wait_until(within_rounds(newcomer, lambda: newcomer.mib() >= 10), 30, what="the newcomer to get 10 MiB")
    assert "CACHE_HELD" not in problems(rig), "the writer is taken for stopped"


@pytest.mark.parametrize("kind", [Actor, Service], ids=["jobs", "services"])
@pytest.mark.timed
def test_a_run_gets_its_share_beside_a_stopped_one_of_its_own_class(rig, kind):
    first = kind(rig, "first", "fill 100", "thread; repeat; read-any")
    wait_until(lambda: first.mib() > 60)
    first.stop()
    second = kind(rig, "second", "fill 16", "thread; repeat; read-any")
    assert_comes_to(second.mib, 14, patience=6)


def test_a_jobs_sleeping_workers_leave_a_service_its_share(make_rig):
    rig = make_rig(cache="16M")
    service = Service(rig, "service", "fill 7", SERVE, attach="at-once")
    assert_comes_to(service.mib, 7)
    Actor(rig, "job", "fill 1", "child 50", limit="2M", attach="at-once")
    assert_keeps(service.mib, 6, seconds=5)


@pytest.mark.known_bug("sleeping-workers-take-a-neighbours-share", shows="their quotas come to")
def test_a_jobs_many_workers_stay_within_its_limit_and_headroom(make_rig):
    rig = make_rig(cache="16M")
    Actor(rig, "job", "fill 1", "child 50", limit="2M", attach="at-once")
    wait_until(lambda: len(rig.partitions()) == 51)
    mib = sum(partition["quota_bytes"] for partition in wait_until(rig.partitions)) / MiB
    assert mib <= 2 + 8, f"their quotas come to {mib} MiB"


@pytest.mark.timed
def test_the_small_locks_of_many_runs_stay_within_the_cache_and_its_headroom(make_rig):
    rig = make_rig(cache="50M")
    jobs = [Actor(rig, f"job{number}", "map 3", attach="at-once") for number in range(32)]
    for job in jobs:
        assert job.ask("lock; write") in (0, "ENOMEM")
    assert holds_within(2, lambda: sum(job.mib() for job in jobs) <= 50 * 9 / 8), \
        f"{sum(job.mib() for job in jobs):.0f} MiB are resident"


def test_a_service_with_little_work_keeps_its_pages_from_a_job_that_would_gain_little(make_rig):
    rig = make_rig(cache="128M")
    service = Service(rig, "service", "fill 100", "thread; repeat; read-any; sleep 400000")
    assert_comes_to(service.mib, 99)
    Actor(rig, "job", "fill 300", "thread; repeat; read-any 0 200; sleep 10000")
    assert_keeps(service.mib, 93, seconds=30)


@pytest.mark.known_bug("running-service-keeps-cold-pages", shows="it got only", depends_on_timing=True)
def test_a_service_that_uses_few_of_its_pages_leaves_the_rest_to_a_job(make_rig):
    rig = make_rig(cache="128M")
    Service(rig, "service", "fill 100", "thread; repeat; read-any 1 16; sleep 5000")
    job = Actor(rig, "job", "fill 300", "thread; repeat; read-any 0 200; sleep 10000")
    assert_comes_to(job.mib, 48, patience=20)


def test_a_parent_that_only_waits_leaves_a_divided_reservation_to_its_workers(make_rig):
    """The workers need 52 of its 64 MiB."""
    rig = make_rig(cache="256M")
    parent = Actor(rig, "server", "fill 64", "child 2; fill 26; repeat; read-any 0 40; sleep 5000",
                   "sleep 2000000; read-any 0 3000", reserve="64M", limit="64M", divide_reservation=True)

    def mib():
        """It also maps changed pages that a worker keeps, and pays for."""
        [frames] = [each["resident_bytes"] for each in rig.partitions() if each["pid"] == parent.pid]
        return max(frames, unshared_bytes(parent.pid)) / MiB

    def stays_small():
        """Its quota also dips for a moment, while the workers fill theirs."""
        return mib() <= 13 and not holds_within(4, lambda: mib() > 13)

    assert holds_within(30, stays_small), f"the parent still has {mib():.0f} MiB"


def count_reversals(quotas, share):
    """A move counts once it has gone a twentieth of the share. A rise from below the share is no reversal."""
    turns, furthest, rises = [], quotas[0], None
    for quota in quotas:
        if rises == (quota > furthest):
            furthest = quota
        elif abs(quota - furthest) > share / 20:
            turns.append(rises or (rises is False and furthest >= share))
            rises, furthest = quota > furthest, quota
    return sum(turns)


@pytest.mark.known_bug("quotas-reverse-often", shows="a quota keeps reversing", depends_on_timing=True)
def test_the_quotas_of_48_steady_programs_settle(make_rig):
    rig = make_rig(cache="512M", donor_mib=3072, unbacked=True)
    programs = [(Actor if number % 3 else Service)(rig, f"p{number}", "fill 40", wait="sleep") for number in range(48)]
    for number, program in enumerate(programs):
        program.do(f"thread; repeat; read-any; read-any {6 + number % 6 * 4} 32; sleep 8000")
    time.sleep(70)  # For the quotas to settle.
    history = []

    def most_reversals():
        history.append({partition["name"]: partition["quota_bytes"] for partition in rig.partitions()})
        return max(count_reversals([quotas[name] for quotas in history if quotas], 512 * MiB / 48)
                   for name in history[0])

    assert not holds_within(60, lambda: most_reversals() > 2), "a quota keeps reversing"
