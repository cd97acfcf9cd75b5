"""Restarts and changes of the host's settings leave each run what the manual says that they do."""

import time

from actors import Actor
from cache.test_live_settings import cache_mib, set_host
from fleets import holds_within
from local_cluster import execute, wait_until
from runs import reserved_mib, restart_host, terms_of
from tenants import assert_comes_to, samples


def test_a_second_daemon_that_is_refused_undoes_no_change(rig):
    set_host(rig, "--cache", "128M")
    assert "another host daemon" in execute(rig.command_of("host0", cache="32M"), check=False).stderr
    restart_host(rig)
    assert cache_mib(rig) == 128, "the change was undone"


def test_a_change_outlasts_an_edit_of_the_file_that_came_before_it(rig):
    config = rig.dir / "farfence.toml"
    config.write_text('[host]\ncache = "64M"\n')
    rig.wrap("host0", ["bash", "-c", 'exec "${@/#\\/dev\\/null/$0}"', config])  # In place of the rig's empty file.
    restart_host(rig, cache=None)
    config.write_text('[host]\ncache = "72M"\n')
    set_host(rig, "--cache", "128M")
    set_host(rig, "--reserve", "graph=8M")
    restart_host(rig)
    assert cache_mib(rig) == 128, "the change was undone"


def test_set_host_tells_of_a_run_that_cannot_fall_back_on_its_own_reservation(make_rig):
    rig = make_rig(reservations="graph=16M")
    Actor(rig, "graph", "pid", reserve="48M")
    Actor(rig, "neighbour", "pid", reserve="32M")
    assert "'graph' cannot have its own --reserve of 48 MiB" in set_host(rig, "--unreserve", "graph").stderr
    assert terms_of(rig, "graph")[0] == 16


def test_a_run_falls_back_on_its_own_larger_reservation(make_rig):
    rig = make_rig(reservations="graph=16M")
    Actor(rig, "graph", "fill 33", reserve="32M")
    set_host(rig, "--unreserve", "graph")
    holds_within(2, lambda: terms_of(rig, "graph")[0] == 32)
    assert (reserved := terms_of(rig, "graph")[0]) == 32, f"it was left with {reserved} MiB"


def test_a_restart_with_another_default_leaves_a_runs_way_to_commit(make_rig):
    rig = make_rig(donor_mib=128)
    job = Actor(rig, "job", "fill 16")
    assert job.ask("take 1024") == "ENOMEM"
    restart_host(rig, commit="touch")
    assert (answer := job.ask("take 1024")) != 0, "memory that the donors lack was granted after the restart"
    assert answer == "ENOMEM"


def test_cache_that_comes_free_goes_to_a_running_service_before_an_unused_reservation(make_rig):
    rig = make_rig(cache="256M", reservations="idle=48M")
    older, service = (Actor(rig, name, "fill 49", reserve="48M") for name in ("older", "service"))
    restart_host(rig, cache="72M")
    wait_until(lambda: 0 < reserved_mib(rig, service) < 30)
    older.kill()
    assert holds_within(4, lambda: reserved_mib(rig, service) == 48), "the running service stays short"


def test_the_second_run_of_a_configured_service_waits_for_no_turn(make_rig):
    rig = make_rig(reservations="service=4M")
    Actor(rig, "service", "fill 12")
    job = Actor(rig, "job", "fill 44", "thread; repeat; read-any")
    assert_comes_to(job.mib, 44)
    time.sleep(3)  # For the job's gain from the cache to be measured.
    second = Actor(rig, "service", "fill 44", "thread; repeat; read-any")
    for _ in range(5):
        assert max(samples(second.mib, 5)) >= 16, "it waits for a turn, far below its fair share of 21 MiB"
