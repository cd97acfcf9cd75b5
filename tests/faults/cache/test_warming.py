"""A run that gains frames fills them without waiting for its misses."""

from actors import Actor
from local_cluster import wait_until
from runs import restart_host


def misses_of(rig, name):
    [partition] = [each for each in wait_until(rig.partitions) if each["name"] == name]
    return partition["misses"]


def test_a_service_whose_reservation_is_raised_gets_its_pages_unasked(rig):
    service = Actor(rig, "service", "fill 40", reserve="8M", limit="8M")
    before = misses_of(rig, "service")
    rig.cli("set", "service", "--reserve", "24M", "--limit", "24M")
    assert "is warm" in rig.cli("is-warm", "service", "--wait", "1min").stdout
    wait_until(lambda: service.mib() > 20, what="its pages to come")
    assert misses_of(rig, "service") - before < 100
    service.do("read")


def test_a_new_daemon_goes_on_with_it(make_rig):
    rig = make_rig(link="200Mbit")
    service = Actor(rig, "service", "fill 32", reserve="4M", limit="4M")
    rig.cli("set", "service", "--reserve", "28M", "--limit", "28M")
    restart_host(rig)
    wait_until(lambda: service.mib() > 24, 60, what="its pages to come")
    service.do("read")


def test_a_run_that_misses_its_goal_or_does_not_exist_is_not_warm(rig):
    Actor(rig, "service", "fill 40", "thread; repeat; read-any 40 1000", slowdown="5%", limit="16M")
    wait_until(lambda: "not warm" in rig.cli("is-warm", "service", check=False).stdout)
    result = rig.cli("is-warm", "other", "--wait", "0.2s", check=False)
    assert result.returncode == 1 and "no run named" in result.stderr
