"""A service keeps the pages that it uses, whatever its neighbours do. The cache has 128 MiB."""

import time

import pytest

from actors import Actor, Service
from fleets import holds_within
from local_cluster import wait_until
from tenants import samples

SERVE = "thread; repeat; read-any 0 8; sleep 100"
shows_a_loss = {"shows": "the service fell", "depends_on_timing": True}


@pytest.fixture
def rig(make_rig):
    return make_rig(cache="128M", donor_mib=1024)


def start_service(rig, mib):
    return Service(rig, "service", f"fill {mib}", SERVE, wait="sleep")


def start_job(rig, mib):
    """It reads at random, and would gain little from more cache."""
    return Actor(rig, "job", f"fill {mib}", "thread; repeat; read-any 0 64", wait="sleep")


def await_pages(service, mib):
    wait_until(lambda: min(samples(service.mib, 1)) > 0.95 * mib, 60, what="the service to have its pages")


def assert_loses_under(mib, service, seconds, trigger):
    before = service.mib()
    trigger()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        assert (now := service.mib()) > before - mib, f"the service fell from {before:.0f} MiB to {now:.0f}"
        time.sleep(0.05)


@pytest.mark.known_bug("small-lock-takes-a-services-cache", **shows_a_loss)
def test_a_job_that_locks_a_little_gets_only_that(rig):
    service, job = start_service(rig, 112), start_job(rig, 256)
    await_pages(service, 112)
    assert_loses_under(20, service, 10, lambda: job.do("lock 7"))


@pytest.mark.known_bug("new-reservation-is-taken-from-a-service", **shows_a_loss)
def test_a_new_reservation_is_taken_from_a_job(rig):
    service = start_service(rig, 76)
    start_job(rig, 256)
    time.sleep(8)  # For the job to earn a quota.
    await_pages(service, 76)
    assert_loses_under(8, service, 1, lambda: Actor(rig, "newcomer", "pid", reserve="36M"))


@pytest.mark.known_bug("forks-with-a-goal-shake-neighbours", **shows_a_loss)
def test_a_neighbour_with_a_goal_may_fork(rig):
    service = start_service(rig, 84)
    forker = Actor(rig, "forker", "fill 20", SERVE, wait="sleep", slowdown="5%")
    start_job(rig, 150)
    time.sleep(10)  # A new goal claims all its memory for so long.
    await_pages(service, 84)
    assert_loses_under(12, service, 10, lambda: forker.do("thread; repeat; sleep 1000000; child; sleep 2000000; exit"))


@pytest.mark.known_bug("takeover-beside-a-goal-feeds-a-job", **shows_a_loss)
def test_a_takeover_beside_a_goal_moves_no_cache(rig):
    """The limit spares the minute that the goal would take to come down to what is used."""
    Actor(rig, "cold", "fill 150", "thread; repeat; read-any 5 200; sleep 100", limit="12M", wait="sleep",
          slowdown="50%")
    began = time.monotonic()
    service = start_service(rig, 84)
    start_job(rig, 200)
    time.sleep(max(0, began + 12 - time.monotonic()))  # A new goal claims all its memory for 10 s.
    rig.cli("set", "cold", "--limit=0")
    await_pages(service, 84)
    assert_loses_under(10, service, 6, lambda: rig.replace_daemon("host0"))


@pytest.mark.known_bug("idle-goal-takes-the-cache", shows="it grew while idle", depends_on_timing=True)
def test_a_service_with_a_goal_does_not_grow_while_it_is_idle(make_rig):
    """The limit spares the minutes that the goal would take to come down to what is used."""
    rig = make_rig(cache="256M", donor_mib=1024)
    service = Actor(rig, "service", "fill 256", "thread; repeat; read-any 4 1000", slowdown="5%", limit="12M",
                    wait="sleep")
    time.sleep(12)  # A new goal claims all its memory for 10 s.
    rig.cli("set", "service", "--limit=0")
    service.do("rest", "thread; repeat; read-any 0 10")
    wait_until(lambda: service.mib() > 32, 60, what="it to grow in a burst")
    service.do("rest")
    time.sleep(2)
    before = service.mib()
    assert not holds_within(8, lambda: service.mib() > 1.25 * before), f"it grew while idle, from {before:.0f} MiB"


@pytest.mark.known_bug("forks-end-warming-early", shows="it is called warm with", depends_on_timing=True)
def test_a_service_that_forks_is_warm_only_once_it_has_its_pages(rig):
    service = Actor(rig, "service", "fill 48", "thread; repeat; helper; sleep 20000", reserve="8M", limit="8M")
    rig.cli("set", "service", "--paging-rate=100Mbit")
    rig.cli("set", "service", "--limit=0", "--reserve=80M")
    rig.cli("is-warm", "service", "--wait=1min")
    assert holds_within(2, lambda: service.mib() > 43), f"it is called warm with {service.mib():.0f} MiB of 48"
