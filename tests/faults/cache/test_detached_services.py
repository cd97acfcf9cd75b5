"""A service keeps its run's terms when its first process ends, however small it still is."""

import json

import pytest

from actors import Actor
from fleets import holds_within
from local_cluster import wait_until
from runs import start_host, terms_of
from tenants import assert_comes_to


def has_ended(rig, name):
    answer = rig.cli("explain", name, "--json", check=False)
    return answer.returncode != 0 or "ended_seconds_ago" in json.loads(answer.stdout)


def test_a_run_lasts_though_its_service_has_set_a_title_and_detached(rig):
    service = Actor(rig, "service", "move-environment", reserve="16M", attach="late")
    assert not has_ended(rig, "service")
    service.detach()
    assert not holds_within(3, lambda: has_ended(rig, "service")), "the run was taken for ended"


def test_a_run_lasts_though_its_service_detaches_twice(rig):
    names = [Actor(rig, f"service{pause}", f"detach; sleep {pause}; detach", reserve="1M", attach="late").name
             for pause in range(0, 2400, 100)]
    assert not holds_within(2, lambda: any(has_ended(rig, name) for name in names)), "a run was taken for ended"


def test_a_run_lasts_though_its_service_detaches_while_the_daemon_is_down(rig):
    service = Actor(rig, "service", "pid", reserve="8M", attach="late")
    rig.cli("set", "service", "--reserve", "16M", "--limit", "20M")
    rig.kill("host0")
    service.detach()
    assert start_host(rig) is None
    service.do("fill 32")
    assert terms_of(rig, "service")[:2] == (16, 20), "the run went back to its first terms"


def test_a_detached_service_keeps_its_configured_reservation_from_a_younger_namesake(make_rig):
    rig = make_rig(cache="128M", reservations="graph=96M")
    service = Actor(rig, "graph", "fill 12")
    service.detach()
    wait_until(lambda: [partition["pid"] for partition in rig.partitions()] == [service.pid])
    Actor(rig, "graph", "pid", attach="late")
    service.do("fill 90", "thread; repeat; read-any")
    assert_comes_to(service.mib, 90, patience=5)
