"""A service that states a slowdown has the cache that it needs for that, and no more."""

import json

from actors import Actor
from cache.test_live_settings import set_host
from fleets import problems
from local_cluster import MiB, wait_until
from runs import restart_host


def explain(rig, name):
    return json.loads(rig.cli("explain", name, "--json").stdout)


def goal_of(rig, name):
    return explain(rig, name).get("goal", {}).get("slowdown")


def test_a_service_gives_up_the_pages_that_it_does_not_use_and_gets_them_back(rig):
    service = Actor(rig, "service", "fill 40", "thread; repeat; read-any 1 1000", slowdown="50%")
    assert explain(rig, "service")["class"] == "latency"
    wait_until(lambda: service.mib() < 20, 120, what="it to come down")
    restart_host(rig)
    service.do("rest", "thread; repeat; read-any 40 1000")
    wait_until(lambda: service.mib() > 36, 120, what="it to grow")
    assert service.do("failures") == 0


def test_status_says_how_much_a_service_lacks_for_its_goal(rig):
    Actor(rig, "service", "fill 40", "thread; repeat; read-any 40 1000", slowdown="5%", limit="16M")
    wait_until(lambda: "GOAL_MISSED" in problems(rig), 120)
    assert wait_until(lambda: explain(rig, "service")["goal"].get("lacking_bytes")) < 40 * MiB
    rig.cli("set", "service", "--slowdown", "0")
    wait_until(lambda: "GOAL_MISSED" not in problems(rig))


def test_a_goal_comes_from_the_run_or_else_from_the_configuration(make_rig):
    rig = make_rig(reservations="graph=8M~10%")
    Actor(rig, "graph", "pid")
    Actor(rig, "other", "pid")
    assert goal_of(rig, "graph") == 1.1 and goal_of(rig, "other") is None
    set_host(rig, "--reserve", "graph=8M~1.2")
    rig.cli("set", "other", "--slowdown", "3%")
    restart_host(rig)
    assert goal_of(rig, "graph") == 1.2 and goal_of(rig, "other") == 1.03
    rig.cli("set", "graph", "--slowdown", "1.5")
    assert goal_of(rig, "graph") == 1.5
    assert "only a service" in rig.cli("set", "other", "--class", "batch", check=False).stderr
    rig.cli("set", "other", "--slowdown", "0")
    assert explain(rig, "other")["class"] == "batch"
