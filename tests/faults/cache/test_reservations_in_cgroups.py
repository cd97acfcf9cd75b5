"""Runs that share a memory cgroup keep what they were granted there, and take no more than they use."""

import pytest

from actors import ACTOR, Actor, Service
from cache.test_live_settings import set_host
from fleets import holds_within, problems
from local_cluster import execute, wait_until
from runs import ask, restart_host, tell, terms_of
from stores.test_competing_for_memory import inside
from tenants import assert_comes_to, assert_keeps, make_cgroup

__all__ = ["make_cgroup"]

SERVE = "thread; repeat; read-any 0 16; sleep 5000"


@pytest.mark.timed
def test_status_shows_a_reservation_that_no_longer_fits_beside_another(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="384M"), make_cgroup(256)
    services = [Actor(rig, name, "pid", cgroup=cgroup, reserve="80M") for name in "ab"]
    cgroup.limit(128)
    rig.await_cgroup_survey()
    for service in services:
        service.tell("map 81; thread; repeat; write-any 0 64; sleep 1000")
    assert holds_within(5, lambda: "RESERVATION_SHORT" in problems(rig)), "one is short, but status does not say so"


def test_the_older_one_stays_though_it_is_not_yet_filled(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="384M"), make_cgroup(256)
    older = Actor(rig, "older", "fill 1", cgroup=cgroup, reserve="80M", attach="at-once")
    Actor(rig, "younger", "fill 40", cgroup=cgroup, reserve="80M", attach="at-once")
    cgroup.limit(144)
    wait_until(lambda: "RESERVATION_SHORT" in problems(rig))
    short = [each["what"] for each in rig.status()["problems"] if each["code"] == "RESERVATION_SHORT"]
    assert "younger" in str(short) and "older" not in str(short)
    older.do("fill 80")
    assert_comes_to(older.mib, 80)


@pytest.mark.known_bug("raised-reservation-keeps-its-age", shows="was dropped")
def test_it_also_stays_beside_one_that_was_raised_after_it(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="384M"), make_cgroup(256)
    Actor(rig, "raised", "fill 1", cgroup=cgroup, reserve="1M", attach="at-once")
    Actor(rig, "steady", "fill 40", cgroup=cgroup, reserve="80M", attach="at-once")
    rig.cli("set", "raised", "--reserve=80M")
    cgroup.limit(144)
    short = wait_until(lambda: [each for each in rig.status()["problems"] if each["code"] == "RESERVATION_SHORT"])
    assert "steady" not in str(short), "the earlier one was dropped"


def test_a_reservation_is_kept_from_a_run_that_enters_the_cgroup_later(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="384M"), make_cgroup(160)
    service = Actor(rig, "service", "fill 49", SERVE, cgroup=cgroup, reserve="48M")
    assert_comes_to(service.mib, 48)
    tell(rig.start([*inside(cgroup), ACTOR], reserve="120M", attach="late"), "fill 200; repeat; read-any")
    assert_keeps(service.mib, 48, seconds=8)


@pytest.mark.parametrize("neighbour_mib, new_mib", [(48, 120), (0, 200)], ids=["beside another", "detached"])
def test_set_host_refuses_a_reservation_that_the_cgroup_cannot_hold(make_cgroup, make_rig, neighbour_mib, new_mib):
    rig, cgroup = make_rig(cache="384M", reservations="graph=48M"), make_cgroup(160)
    graph = Actor(rig, "graph", "pid", cgroup=cgroup, attach="late")
    if neighbour_mib:
        Actor(rig, "neighbour", f"fill {neighbour_mib}", cgroup=cgroup, reserve=f"{neighbour_mib}M")
    else:
        graph.detach()
    graph.do("fill 49")
    set_host(rig, "--reserve", f"graph={new_mib}M", check=False)
    assert terms_of(rig, "graph")[0] == 48, "it was granted more than the cgroup can hold"


def test_or_cannot_hold_beside_its_local_memory(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="384M", reservations="graph=32M"), make_cgroup(160)
    assert ask(rig.spawn([ACTOR], preexec_fn=cgroup.enter), "fill 60") == "0"
    Actor(rig, "graph", "fill 33", cgroup=cgroup)
    assert "of local memory" in set_host(rig, "--reserve", "graph=110M", check=False).stderr
    assert terms_of(rig, "graph")[0] == 32
    set_host(rig, "--reserve", "graph=56M")
    assert terms_of(rig, "graph")[0] == 56


def test_a_reservation_that_does_not_fit_beside_local_memory_is_refused(make_cgroup, rig):
    cgroup = make_cgroup(96)
    assert ask(rig.spawn([ACTOR], preexec_fn=cgroup.enter), "fill 60") == "0"
    refused = execute([*rig.prefix(reserve="48M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert refused.returncode == 125 and "of local memory" in refused.stderr


def test_so_is_one_whose_room_a_stopped_neighbour_holds(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(128)
    job = Actor(rig, "job", "fill 80", cgroup=cgroup)
    assert_comes_to(job.mib, 60)
    job.stop()
    refused = execute([*rig.prefix(reserve="96M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert refused.returncode == 125 and "processes that are stopped" in refused.stderr


def test_a_reservation_that_only_just_fits_outlasts_a_restart(make_cgroup, make_rig):
    """With its slack and the local memory it comes to about 486 MiB. It is granted up to 480, and kept up to 496."""
    rig, cgroup = make_rig(), make_cgroup(512)
    service = Actor(rig, "service", "fill 48", cgroup=cgroup, reserve="32M", limit="32M", attach="at-once")
    assert ask(rig.spawn([ACTOR], preexec_fn=cgroup.enter), "fill 449") == "0"
    assert_keeps(service.mib, 32)
    restart_host(rig)
    assert_keeps(service.mib, 32)
    assert "RESERVATION_SHORT" not in problems(rig)
    service.do("read")


def test_neighbours_that_have_sent_pages_out_leave_room_for_a_reservation(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="256M", link="1Gbit"), make_cgroup(128)
    for name in "abcd":
        job = Actor(rig, name, "fill 16", cgroup=cgroup)
        rig.cli("set", name, "--limit", "1M")
        wait_until(lambda: job.mib() <= 1)
    started = execute([*rig.prefix(reserve="100M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert started.returncode == 0, started.stderr


def test_headroom_that_is_not_in_use_costs_a_neighbour_nothing(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(256)
    service = Service(rig, "service", "fill 170", "read", SERVE, cgroup=cgroup)
    assert_comes_to(service.mib, 168)
    Actor(rig, "idle", "fill 10", cgroup=cgroup, headroom="140M")
    assert_keeps(service.mib, 160, seconds=8)


@pytest.mark.parametrize("limit", [None, pytest.param("160M", marks=pytest.mark.known_bug(
    "squeezed-service-loses-its-cgroup", shows="it kept only", depends_on_timing=True))], ids=["by default", "limited"])
def test_a_service_keeps_its_pages_from_a_job_that_would_gain_little(make_cgroup, make_rig, limit):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(160)
    service = Service(rig, "service", "fill 100", "read", SERVE, cgroup=cgroup)
    assert_comes_to(service.mib, 99)
    Actor(rig, "job", "fill 300", "thread; repeat; read-any", cgroup=cgroup, limit=limit)
    assert_keeps(service.mib, 90, seconds=8)


@pytest.mark.known_bug("stopped-run-starves-the-next", shows="it got only", depends_on_timing=True)
def test_a_service_gets_its_share_beside_a_stopped_job_with_no_memory_to_spare(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(128)
    job = Actor(rig, "job", "fill 160", "thread; repeat; read-any", cgroup=cgroup, limit="128M")
    wait_until(lambda: job.mib() > 80)  # The cgroup has room for about 90.
    job.stop()
    service = Service(rig, "service", "fill 32", "thread; repeat; read-any", cgroup=cgroup)
    assert_comes_to(service.mib, 28, patience=6)
