"""`farfence set-host` changes a running host's cache and configured reservations, and the change lasts."""

from pathlib import Path

import pytest

from local_cluster import MiB, wait_until
from runs import restart_host, shell, terms_of
from tenants import Tenant


def set_host(rig, *words, **options):
    return rig.cli("set-host", "host0", *words, **options)


def cache_mib(rig):
    return rig.status()["hosts"][0]["cache_bytes"] / MiB


def test_the_cache_shrinks_and_grows_under_running_programs(rig):
    graph, job = Tenant(rig, "graph", "fill 12", reserve="12M"), Tenant(rig, "job", "fill 96")
    set_host(rig, "--cache", "24M")
    assert graph.mib() >= 12 and job.mib() <= 12
    set_host(rig, "--cache", "128M")
    wait_until(lambda: job.do("check") == 0 and job.mib() > 80, what="the job to use the new frames")
    graph.do("check")


def test_it_does_not_grow_in_steps_beyond_the_machines_free_memory(rig):
    """An eighth of the machine, or 1 GiB, never counts as free."""
    machine_mib = int(Path("/proc/meminfo").read_text().split()[1]) // 1024
    steps = [set_host(rig, "--cache", f"{(machine_mib - 64) * n // 16}M", check=False) for n in range(1, 17)]
    assert steps[-1].returncode == 1 and "and the machine has" in steps[-1].stderr


def test_a_running_service_gains_and_loses_a_configured_reservation(rig):
    graph, job = Tenant(rig, "graph", "fill 40", reserve="8M"), Tenant(rig, "job", "fill 96")
    for words, mib in [("--reserve graph=40M", 40), ("--cache 32M --reserve graph=20M", 20),
                       ("--cache 96M --reserve graph=80M", 80), ("--cache 16M --unreserve graph", 8)]:
        set_host(rig, *words.split())
        assert terms_of(rig, "graph")[0] == mib
        graph.do("check")
        assert graph.mib() >= min(mib, 40)
        restart_host(rig)
        wait_until(lambda: terms_of(rig, "graph")[0] == mib)
    job.do("check")


@pytest.mark.at_once
def test_a_change_that_cannot_be_kept_is_refused_whole(rig):
    shell(rig, "graph", reserve="24M", headroom="16M")
    for words, cause in [("--cache 16M", "'graph' would get only"), ("--cache 32M", "'graph' would get only"),
                         ("--cache 80M --reserve other=60M", "would get only"), ("--cache 1M", "at least 2 MiB"),
                         ("--cache 4000T", "of memory"), ("--cache 80M --unreserve graph", "no configured reservation"),
                         ("--cache 80M --reserve other=1M@no-such-user", "no user")]:
        refused = set_host(rig, *words.split(), check=False)
        assert refused.returncode == 1 and cause in refused.stderr
        assert cache_mib(rig) == 64
    restart_host(rig)
    assert cache_mib(rig) == 64


@pytest.mark.at_once
def test_each_change_lasts_until_its_own_setting_is_edited(make_rig):
    rig = make_rig(reservations="graph=8M,old=8M")
    set_host(rig, "--cache", "96M", "--reserve", "graph=16M", "--unreserve", "old")
    shell(rig, "graph")
    shell(rig, "old")

    def after_restart(**settings):
        restart_host(rig, **settings)
        return cache_mib(rig), terms_of(rig, "graph")[0], terms_of(rig, "old")[0]

    assert after_restart(reservations="graph=8M,old=8M,new=1M") == (96, 16, 0)
    assert after_restart(cache="80M") == (80, 16, 0)
    assert after_restart(cache="64M", reservations="graph=4M,old=8M") == (64, 4, 0)
    set_host(rig, "--cache", "16M")
    assert after_restart(reservations="graph=32M,old=8M") == (64, 32, 8)
