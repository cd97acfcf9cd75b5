"""No neighbour wrecks the cache: not by scanning, forking or pinning, and not from inside a memory cgroup."""

import mmap
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MiB, execute, wait_until
from record import resident_bytes
from runs import ask, reserved_mib, restart_host, shell, start_host, tell
from tenants import TENANT, Tenant, anonymous_mib, assert_comes_to, assert_keeps, make_cgroup, samples, service

__all__ = ["make_cgroup"]


def start_scans(rig, count, **terms):
    return [Tenant(rig, f"scan{number}", "fill 80", "scan", **terms) for number in range(count)]


@pytest.mark.parametrize("history", ["detached", "taken over"])
@pytest.mark.at_once
def test_scans_take_nothing_from_a_service_that_starts_a_child(rig, history):
    graph = Tenant(rig, "service", "fill 36", **{"class": "latency"})
    if history == "detached":
        graph.pid = graph.do("detach")
    graph.do("serve")
    start_scans(rig, 3)
    if history == "taken over":
        restart_host(rig)
    assert_comes_to(graph.mib, 35)
    graph.do("shell sleep 60 &")
    assert_keeps(graph.mib, 32)


@pytest.mark.parametrize("terms", [{}, pytest.param({"limit": "128M"}, marks=pytest.mark.known_bug(
    "squeezed-service-loses-its-cgroup", shows="it kept only", depends_on_timing=True))], ids=["by default", "limited"])
def test_scans_take_nothing_from_a_service_in_their_cgroup(make_cgroup, make_rig, terms):
    cgroup, rig = make_cgroup(128), make_rig(cache="256M")
    graph = service(rig, 40, cgroup=cgroup)
    assert_comes_to(graph.mib, 39)
    start_scans(rig, 3, cgroup=cgroup, **terms)
    assert_keeps(graph.mib, 36, seconds=4)


@pytest.mark.parametrize("reserve", [None, "32M"])
@pytest.mark.at_once
def test_a_helpers_cgroup_confines_only_the_helper(make_cgroup, make_rig, tmp_path, reserve):
    """The helper has more memory than its cgroup allows, so it would be killed if it were not confined."""
    cgroup, rig = make_cgroup(32), make_rig(cache="256M")
    graph = service(rig, 64, reserve=reserve)
    answers = tmp_path / "answers"
    graph.do(f"shell (echo fill 64; echo check; sleep 60) | "
             f"sh -c 'echo $$ > {cgroup.path}/cgroup.procs; exec {TENANT}' > {answers} &")
    wait_until(lambda: answers.exists() and answers.read_text() == "0\n0\n", what="the helper to finish")
    assert_keeps(graph.mib, 60)


@pytest.mark.at_once
def test_a_helper_is_paged_in_a_cgroup_that_is_smaller_than_its_runs_reservation(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(32), make_rig(cache="256M")
    script = shell(rig, "script", reserve="48M")
    helper = f"sh -c 'echo $$ > {cgroup.path}/cgroup.procs; exec {TENANT}'"
    assert ask(script, f"echo fill 96 | {helper} > /dev/null; echo $?") == "0", "the helper was killed"


@pytest.mark.at_once
def test_such_a_helper_leaves_the_reservation_to_a_service_that_starts_later(make_cgroup, make_rig, tmp_path):
    cgroup, rig = make_cgroup(40), make_rig(cache="256M")
    graph, answers = Tenant(rig, "service", reserve="48M"), tmp_path / "answers"
    graph.do(f"shell (echo fill 96; echo check; sleep 60) | "
             f"sh -c 'echo $$ > {cgroup.path}/cgroup.procs; exec {TENANT}' > {answers} &")
    wait_until(lambda: answers.exists() and answers.read_text() == "0\n0\n", what="the helper to finish")
    graph.do("fill 48")
    assert_comes_to(lambda: reserved_mib(rig, graph.process), 48)


@pytest.mark.at_once
def test_the_heir_of_a_configured_reservation_is_paged_in_a_cgroup_that_is_smaller(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(40), make_rig(cache="256M", reservations="graph=64M")
    holder, heir = shell(rig, "graph"), Tenant(rig, "graph", "fill 4", cgroup=cgroup)
    tell(holder, "exit")
    wait_until(lambda: reserved_mib(rig, heir.process), what="the reservation to pass")
    assert ask(heir.process, "fill 96") == "0", "the heir was killed"
    heir.do("check")


def test_so_is_a_service_whose_configured_reservation_is_raised_beyond_its_cgroup(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(40), make_rig(cache="256M", reservations="graph=8M")
    graph = Tenant(rig, "graph", "fill 96", cgroup=cgroup)
    checked = execute(rig.command_of("host0", check_config=True, reservations="graph=64M"), check=False)
    assert checked.returncode == 2 and "does not fit the program's cgroup" in checked.stderr
    rig.kill("host0")
    assert start_host(rig, reservations="graph=64M") is None
    rig.await_problem("RESERVATION_SHORT")
    assert ask(graph.process, "check") == "0", "the service was killed"


@pytest.mark.at_once
def test_a_launcher_and_its_service_do_not_overfill_their_cgroup(make_cgroup, make_rig):
    """The launcher's pages leave far more slowly than the service could take their place."""
    cgroup, rig = make_cgroup(128), make_rig(cache="256M", link="500Mbit")
    run = Tenant(rig, "service", "fill 44", reserve="100M", cgroup=cgroup)
    wait_until(lambda: reserved_mib(rig, run.process) == 100)
    run.do(f"shell echo 0; exec {TENANT}")
    run.pid = run.do("pid")
    run.do("fill 40")
    wait_until(lambda: reserved_mib(rig, run.process) == 0, what="the launcher to yield")
    assert ask(run.process, "fill 100") == "0", "the service was killed"
    assert_comes_to(run.mib, 100)
    assert run.process.poll() is None, "the launcher was killed"


@pytest.mark.timed
def test_a_service_that_has_an_idle_child_forks_again_at_once(make_rig):
    rig = make_rig(link="100Mbit")
    graph = Tenant(rig, "service", "fill 40", "fork-sleeper 60000", reserve="44M")
    began = time.monotonic()
    graph.do("fork-sleeper 60000")
    assert time.monotonic() - began < 1, "the fork took over a second"


@pytest.mark.known_bug("cgroup-kills", shows="was killed", depends_on_timing=True)
def test_local_memory_that_jumps_in_a_cgroup_kills_nobody(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(128), make_rig(cache="256M", link="200Mbit")
    job = Tenant(rig, "job", "fill 96", cgroup=cgroup)
    local = rig.spawn([TENANT], preexec_fn=cgroup.enter)
    answer = ask(local, "fill-local 64")
    assert answer == "0" and set(samples(job.process.poll, 1)) == {None}, "a program was killed"


def test_forked_workers_hold_at_most_one_heap_beyond_their_limit(make_cgroup, make_rig):
    """The overdraft is 8 MiB, and they have under 4 of local memory."""
    cgroup, rig = make_cgroup(1024), make_rig(link="1Gbit")
    pool = Tenant(rig, "pool", "fill 24", cgroup=cgroup, limit="32M")
    peak = 0
    for _ in range(6):
        pool.do("fork-writer 60000")
        peak = max(peak, *samples(lambda: anonymous_mib(cgroup), 0.1))
    assert peak <= 32 + 8 + 24 + 4, f"the run held {peak:.0f} MiB"


def test_a_forked_worker_stays_within_the_limit_and_overdraft(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(1024), make_rig(link="200Mbit")
    Tenant(rig, "pool", "fill 44", "fork-writer 60000", cgroup=cgroup, limit="48M")
    peak = max(samples(lambda: anonymous_mib(cgroup), 2))
    assert peak <= 48 + 8 + 4, f"the run held {peak:.0f} MiB"


@pytest.mark.parametrize("terms", [{}, {"reserve": "48M"}], ids=["a job", "a reserved service"])
def test_so_does_a_parent_that_rewrites_its_heap(make_cgroup, make_rig, terms):
    cgroup, rig = make_cgroup(1024), make_rig(link="200Mbit")
    Tenant(rig, "pool", "fill 44", "fork-sleeper 60000", "write", cgroup=cgroup, limit="48M", **terms)
    assert (held := anonymous_mib(cgroup)) <= 48 + 8 + 4, f"the run held {held:.0f} MiB"


def test_nor_does_such_a_parent_overfill_its_cgroup(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(80), make_rig(cache="256M", link="200Mbit")
    graph = Tenant(rig, "service", "fill 48", cgroup=cgroup, reserve="48M")
    graph.do("fork-sleeper 1000")
    assert ask(graph.process, "write") == "0", "the parent was killed"
    assert graph.do("reap") == 0, "the child was killed"


@pytest.mark.at_once
def test_a_neighbour_that_keeps_forking_leaves_a_newcomer_its_share(make_rig):
    rig = make_rig(donor_mib=1024, link="1Gbit")
    server = Tenant(rig, "server", "fill 24")
    for _ in range(200):
        tell(server.process, "fork-sleeper 1000")
        tell(server.process, "shell sleep 0.1")
    for _ in range(2 * 15):  # At least a second and a half, so its first children have ended.
        assert int(server.process.stdout.readline()) >= 0, "a fork failed"
    assert_comes_to(service(rig, 6).mib, 5.5, patience=10)


def test_a_job_that_is_suspended_after_forking_takes_nothing_from_a_service(make_rig):
    rig = make_rig(link="1Gbit")
    graph = service(rig, 24)
    job = Tenant(rig, "job", "fill 16", *["fork-sleeper 60000"] * 4)
    os.killpg(job.pid, signal.SIGSTOP)
    assert_keeps(graph.mib, 21, seconds=3)


def test_nor_does_it_once_the_host_daemon_has_restarted(make_rig):
    rig = make_rig(link="1Gbit")
    graph = Tenant(rig, "service", "fill 24", "serve")
    job = Tenant(rig, "job", "fill 24", **{"class": "latency"})  # So it is taken over first.
    for _ in range(3):
        os.kill(job.do("fork-sleeper 60000"), signal.SIGSTOP)
    os.killpg(job.pid, signal.SIGSTOP)
    rig.restart("host0")
    rig.await_health()
    time.sleep(3)
    assert graph.mib() >= 21, "the service lost its pages after the restart"


@pytest.mark.parametrize("job_is", ["stopped", "slow"])
def test_a_service_does_not_pay_while_a_new_reservation_waits_for_a_job(make_rig, job_is):
    """The reservation leaves it a fair share of 31 MiB."""
    rig = make_rig(cache="128M", link="300Mbit")
    graph, newcomer = service(rig, 20), Tenant(rig, "newcomer")
    job = Tenant(rig, "job", "fill 104", "serve")
    assert_comes_to(job.mib, 90)
    if job_is == "stopped":
        os.kill(job.pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        granted = pool.submit(rig.cli, "set", "newcomer", "--reserve", "64M")
        while not granted.done():
            assert_keeps(graph.mib, 16, seconds=0.5)
        granted.result()
    newcomer.do("fill 64")
    assert_keeps(graph.mib, 16, seconds=1)


@pytest.mark.timed
def test_a_child_gets_a_frame_before_it_has_written_its_inheritance_back(make_rig):
    """The parent forks with its outbox full, on a link that takes over a second to empty it."""
    rig = make_rig(link="100Mbit")
    job = Tenant(rig, "job", "fill 40")
    rig.cli("set", "job", "--limit", "8M")
    wait_until(lambda: job.mib() < 30)
    child = job.do("delegate")
    job.do("miss")
    [written] = [each["pages_written"] for each in rig.partitions() if each["pid"] == child]
    assert written < 1000, f"the child had to write {written} pages first"
    assert resident_bytes(child) > 8 * MiB


def test_a_new_run_may_pin_most_of_its_fair_share_beside_a_busy_neighbour(rig):
    neighbour = Tenant(rig, "neighbour", "fill 80", "serve", "serve")
    assert_comes_to(neighbour.mib, 56)
    pinner = Tenant(rig, "pinner", **{"class": "latency"})
    assert ask(pinner.process, "fill-pinned 24") == "0", "it was killed"
    assert_keeps(pinner.mib, 24, seconds=1)


def test_it_waits_for_a_neighbour_whose_pages_leave_slowly(make_rig):
    """The first 8 MiB that leave only make good its overdraft, and take over three seconds."""
    rig = make_rig(link="20Mbit")
    service(rig, 52)
    assert ask(Tenant(rig, "pinner").process, "fill-pinned 21") == "0", "it was killed"


def test_a_scan_that_pins_a_buffer_takes_little_more_than_that_from_a_service(rig):
    """A fair share is half of the cache's 64 MiB. The passing limit makes sure that it overdraws for the buffer."""
    graph = service(rig, 46)
    scan = Tenant(rig, "scan", "fill 80", "check", "check")
    assert_comes_to(graph.mib, 45)  # It has now shown that it uses them again.
    rig.cli("set", "scan", "--limit", "2M")
    wait_until(lambda: scan.mib() < 3)
    scan.do("fill-pinned 7")
    rig.cli("set", "scan", "--limit", "64M")
    scan.do("fill 80", "scan")
    assert_keeps(graph.mib, 38, seconds=4)


def test_a_neighbour_that_pins_more_than_the_cache_is_stopped_at_no_cost_to_a_service(rig):
    """Pages that are writable and executable cannot leave."""
    graph = service(rig, 16)
    job = Tenant(rig, "job", "fill 68", f"protect {mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC}", "rewrite")
    assert_keeps(graph.mib, 13, seconds=4)
    try:
        assert job.process.wait(30) == -signal.SIGKILL and "pinned" in rig.logs()["host0"]
    except subprocess.TimeoutExpired:
        pytest.fail(f"the job lives, with {job.mib():.0f} MiB")


def test_nor_do_its_pinned_pages_go_before_those_of_a_service_that_has_just_started(rig):
    job, graph = Tenant(rig, "job"), Tenant(rig, "service", **{"class": "latency"})
    graph.do("fill 16", "serve")
    job.do("fill 68", f"protect {mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC}", "rewrite")
    assert_keeps(graph.mib, 13, seconds=1.5)


def test_a_job_takes_nothing_from_a_service_that_maps_a_buffer_for_each_request(make_rig):
    rig = make_rig(cache="128M")
    graph = service(rig, 20)
    graph.do("requests 256")
    Tenant(rig, "job", "fill 160", "serve")
    assert_keeps(graph.mib, 10, seconds=6)
