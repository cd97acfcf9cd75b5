"""A run's locks, pins and children draw on one headroom, and on no more than its cgroup has free."""

import pytest

from local_cluster import execute, wait_until
from runs import ask, restart_host, terms_of
from tenants import Tenant, make_cgroup

__all__ = ["make_cgroup"]


def test_workers_that_write_are_paged_in_a_cgroup_that_is_half_full_of_local_memory(make_cgroup, make_rig):
    """The pages that they share once passed for that memory, whose room they were then given."""
    cgroup, rig = make_cgroup(128), make_rig(cache="256M", link="1Gbit")
    pool = Tenant(rig, "pool", "fill-local 64", cgroup=cgroup)
    wait_until(lambda: terms_of(rig, "pool")[1] < 56, what="the daemon to see that memory")
    pool.do("fill 12", *["fork-late-writer 2000"] * 12)
    assert ask(pool.process, "reap") == "0", "a process was killed"


def test_so_are_workers_whose_parent_attaches_late(make_cgroup, rig):
    pool = Tenant(rig, "pool", "fill 12", cgroup=make_cgroup(96)).process
    answers = pool.communicate("fork-writer 1500\n" * 10 + "reap\n")[0].split()
    assert answers[10:] == ["0"], "a process was killed"


def test_a_restart_takes_none_of_a_rationed_parents_dirty_pages_for_clean(make_cgroup, make_rig):
    """They are write-protected, as clean ones are, and the donors have never had them."""
    cgroup, rig = make_cgroup(80), make_rig(cache="256M")
    graph = Tenant(rig, "service", "fill 44", "fork-sleeper 0", "reap", cgroup=cgroup, reserve="48M")
    graph.do("scatter 400")  # In 50 blocks, each of which loses its protection.
    wait_until(lambda: rig.partitions()[0]["write_protect_faults"] >= 50, what="its writes to be counted")
    restart_host(rig)
    rig.cli("set", "service", "--reserve", "0", "--limit", "4M")
    wait_until(lambda: graph.mib() < 4)
    graph.do("check")


@pytest.mark.parametrize("release", ["unlock", "shrink 0"])
@pytest.mark.at_once
def test_what_one_process_has_locked_its_child_cannot(rig, release):
    job = Tenant(rig, "job", "fill 3", limit="4M")
    assert job.do("lock") == 0
    assert job.do(release, "delegate", "fill 3", "lock") == 0
    assert job.do("delegate", "lock") == -1
    rig.cli("set", "job", "--headroom", "2M")
    assert job.do("lock") == 0


def test_stated_headroom_holds_locks_beyond_the_limit_also_after_a_restart(rig):
    job = Tenant(rig, "job", "fill 24", limit="4M", headroom="24M")
    assert job.do("lock") == 0
    restart_host(rig)
    assert job.do("check", "fill 16", "check", "lock") == -1
    assert job.mib() >= 24


def test_headroom_that_the_cgroup_could_not_hold_is_refused(make_cgroup, rig):
    cgroup = make_cgroup(40)
    refused = execute([*rig.prefix(reserve="16M", headroom="24M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert refused.returncode == 125 and "does not fit the program's cgroup" in refused.stderr


@pytest.mark.at_once
def test_a_daemon_that_cannot_see_a_cgroup_does_not_take_it_for_unlimited(make_cgroup, make_rig):
    cgroup, container, rig = make_cgroup(112), make_cgroup(2048), make_rig(cache="256M")
    rig.kill("host0")
    rig.start_node("host0", prefix=["sh", "-c", f'echo $$ > {container.path}/cgroup.procs; exec "$@"', "sh",
                                    "unshare", "--cgroup"])
    rig.await_health()
    refused = execute([*rig.prefix(reserve="160M"), "true"], check=False, preexec_fn=cgroup.enter)
    assert refused.returncode == 125 and "cgroup namespace" in refused.stderr
    execute([*rig.prefix(reserve="8M", limit="16M"), "true"], preexec_fn=cgroup.enter)
    assert ask(Tenant(rig, "job", cgroup=cgroup).process, "fill 160") == "0", "it was killed"
    rig.await_problem("CGROUPS_HIDDEN")
