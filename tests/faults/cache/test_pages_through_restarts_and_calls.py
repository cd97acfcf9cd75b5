"""Neither a restart of the host daemon nor a service's own memory calls cost it pages."""

import time

import pytest

from actors import Actor, Service
from cache.test_reservations_in_cgroups import SERVE
from fleets import holds_within
from local_cluster import wait_until
from runs import restart_host
from tenants import assert_comes_to, assert_keeps, make_cgroup, samples

__all__ = ["make_cgroup"]


def assert_whole(service, mib):
    assert holds_within(1, lambda: service.mib() >= mib), f"it is {(mib - service.mib()) * 256:.0f} pages short"


@pytest.mark.timed
def test_a_reservation_is_whole_after_mremap(rig):
    service = Actor(rig, "service", "fill 48", reserve="16M", limit="16M")
    assert_comes_to(service.mib, 16)
    for _ in range(3):
        service.do("read-any 0 8000", "move")
        assert_whole(service, 16)


@pytest.mark.timed
def test_a_reservation_is_whole_after_the_daemon_died_in_mprotect(make_rig):
    rig = make_rig(cache="128M")
    for attempt in range(1, 6):
        service = Actor(rig, "service", "fill 64", reserve="64M")
        assert_comes_to(service.mib, 64)
        service.tell("protect 1")
        time.sleep(0.005 * attempt)
        restart_host(rig)
        assert service.answer() == 0
        assert_whole(service, 64)
        service.kill()


def test_a_service_that_fits_its_cgroup_keeps_its_pages_through_a_restart(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="1G", donors=4), make_cgroup(256)
    for _ in range(40):
        Actor(rig, "job", "fill 1", attach="at-once")
    service = Actor(rig, "service", "fill 190", "read", SERVE, cgroup=cgroup, reserve="32M")
    assert_comes_to(service.mib, 189)
    for _ in range(3):
        restart_host(rig)
        assert_keeps(service.mib, 187, seconds=1)


def test_a_service_keeps_its_pages_from_jobs_through_a_restart(make_rig):
    rig = make_rig(cache="128M")
    service = Service(rig, "service", "fill 100", SERVE)
    for _ in range(3):
        Actor(rig, "job", "fill 100", "thread; repeat; write-any 0 300; sleep 10000")
    time.sleep(3)  # For the quotas to settle.

    def steady_mib():
        held = samples(service.mib, 1)
        return max(held) - min(held) < 0.5 and min(held)

    for _ in range(3):
        before = wait_until(steady_mib)
        restart_host(rig)
        assert_keeps(service.mib, before - 3, seconds=3)
