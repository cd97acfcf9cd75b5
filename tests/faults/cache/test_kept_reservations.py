"""A reservation stays mapped whatever its own run does, and whoever else uses the host."""

import mmap
import os
import random
import signal
import socket
import time

import pytest

from cache.test_live_settings import set_host
from local_cluster import MiB, execute, wait_until
from record import resident_bytes
from runs import next_line, reserved_mib, restart_host, start_host, stopped_hog, tell
from tenants import TENANT, Tenant, assert_comes_to, assert_keeps, samples
from users import NOBODY, as_nobody


@pytest.mark.parametrize("order", [f"protect {mmap.PROT_READ}", "move"])
@pytest.mark.timed
def test_a_memory_call_leaves_a_reservation_mapped(rig, order):
    """The service sleeps, so a page that it lost would stay lost."""
    graph = Tenant(rig, "service", "fill 32", order, reserve="32M")
    assert_comes_to(graph.mib, 32, patience=3)
    restart_host(rig)
    assert_keeps(graph.mib, 32, seconds=0.5)
    graph.do("check")


@pytest.mark.at_once
def test_a_kill_during_mprotect_leaves_no_page_mapped_unseen(rig):
    """A child's discard would pass over such a page."""
    graph = Tenant(rig, "service", "fill 2", reserve="16M")
    dice = random.Random(1)
    for _ in range(40):
        graph.do("start-sealing")
        time.sleep(dice.uniform(0.01, 0.03))
        rig.kill("host0")
        tell(graph.process, "stop-sealing")
        assert start_host(rig) is None
        assert next_line(graph.process) == "0"
        rig.await_health()
        assert graph.do("fork-discarder") == 0, "the child read old bytes in a page that it had discarded"
        graph.do("check")


@pytest.mark.parametrize("roles", ["wp", "wv", "wx"])
def test_a_service_that_protects_and_discards_its_pages_keeps_the_others(rig, roles):
    rig.neighbour("storm", 64)
    recorder = rig.recorder(plain=True, roles=roles, reserve=8 * MiB, limit=8 * MiB)
    recorder.watch_reservation(8 * MiB, frees=True)
    recorder.do("work").await_progress(3000)
    assert rig.verify()["resident_samples"] > 0


def start_workers(rig, count, mib):
    """Returns a function that gives what they hold together, of 48 MiB that they divide."""
    server = Tenant(rig, "server", reserve="48M", limit="48M", divide_reservation=True)
    pids = [server.pid, *(server.do(f"fork-worker {mib}") for _ in range(count))]
    return lambda: sum(map(resident_bytes, pids)) / MiB


@pytest.mark.timed
def test_many_workers_have_the_whole_of_a_divided_reservation(rig):
    assert_comes_to(start_workers(rig, 16, 9), 48, patience=3)  # A smaller one would not be paged.


def settled(measure):
    wait_until(lambda: len(set(samples(measure, 0.5))) == 1, what="pages to stop leaving")
    return measure()


def test_so_have_a_few_whose_needs_have_just_changed(rig):
    held = settled(start_workers(rig, 3, 24))
    assert held >= 48, f"they hold only {held:.1f} MiB"


def test_a_divided_reservation_stays_mapped_through_restarts(rig):
    held = start_workers(rig, 3, 24)
    for _ in range(3):
        restart_host(rig)
        assert_keeps(held, 48, seconds=0.5)


def start_through_launcher(rig, *orders, **terms):
    """The launcher owns the reservation by the time that it starts the service and waits for it."""
    run = Tenant(rig, "service", "fill 18", *orders, reserve="40M", **terms)
    wait_until(lambda: run.mib() > 16 and rig.partitions()[0]["reserved_bytes"])
    run.do(f"shell echo 0; exec {TENANT} graph")
    run.pid = run.do("pid")
    Tenant(rig, "job", "fill 64", "serve")
    run.do("fill 40", "serve")
    return run


@pytest.mark.parametrize("limit", [None, "40M"])
@pytest.mark.at_once
def test_a_large_launcher_leaves_the_reservation_to_its_service(rig, limit):
    graph = start_through_launcher(rig, limit=limit)
    assert_comes_to(graph.mib, 40)
    restart_host(rig)
    assert_keeps(graph.mib, 40, seconds=1)


@pytest.mark.parametrize("limit", [None, "40M"])
@pytest.mark.at_once
def test_so_does_a_launcher_that_has_another_thread_if_the_service_is_named(rig, limit):
    graph = start_through_launcher(rig, "serve", owner="tenant graph", limit=limit)
    wait_until(lambda: reserved_mib(rig, graph) == 40 and graph.mib() >= 40, what="the service to own it")
    restart_host(rig)
    assert_keeps(graph.mib, 40, seconds=1)
    assert reserved_mib(rig, graph) == 40


@pytest.mark.known_bug("launcher-is-taken-for-the-service", shows="to own")
def test_or_even_if_it_is_not(rig):
    graph = start_through_launcher(rig, "serve")
    wait_until(lambda: reserved_mib(rig, graph) == 40, 3, what="the service to own it")


@pytest.mark.at_once
def test_a_service_that_waits_for_a_large_helper_in_one_thread_stays_the_owner(rig):
    graph = Tenant(rig, "service", "fill 18", "serve", reserve="40M")
    graph.do(f"shell echo 0; exec {TENANT}", "fill 64", "serve")
    assert_keeps(lambda: reserved_mib(rig, graph.process), 40, seconds=1.5)


@pytest.mark.at_once
def test_a_service_that_uses_most_of_its_reservation_keeps_it_while_it_waits_for_a_helper(rig):
    graph = Tenant(rig, "service", "fill 24", reserve="40M")
    graph.do(f"shell echo 0; exec {TENANT}", "fill 64", "serve")
    assert_keeps(graph.mib, 24, seconds=1.5)


@pytest.mark.at_once
def test_a_helper_in_the_background_does_not_get_it_when_the_service_waits_for_another(rig, tmp_path):
    graph = Tenant(rig, "service", "fill 18", reserve="40M")
    answers = tmp_path / "answers"
    graph.do(f"shell (echo fill 64; echo serve; sleep 60) | {TENANT} > {answers} &")
    wait_until(lambda: answers.exists() and answers.read_text() == "0\n0\n", what="the helper to start")
    assert_keeps(lambda: reserved_mib(rig, graph.process), 40, seconds=2)
    tell(graph.process, "shell sleep 60")
    assert_keeps(lambda: reserved_mib(rig, graph.process), 40, seconds=1.5)


def test_a_snapshots_child_has_room_to_work_when_the_limit_is_the_reservation(rig):
    """It reads its heap at random, on a host with twice that much cache to spare."""
    graph = Tenant(rig, "service", "fill 16", reserve="16M", limit="16M")
    graph.pid = graph.do("delegate")
    graph.do("serve")
    wait_until(lambda: sum(each["pages_read"] for each in rig.partitions()) > 8000 or graph.mib() < 2)
    assert graph.mib() >= 8, f"the child has only {graph.mib():.1f} MiB"


def test_a_stopped_neighbour_does_not_keep_a_new_reservation_from_its_frames(rig):
    hog = stopped_hog(rig, 96)
    graph = Tenant(rig, "service", "fill 48", reserve="32M")
    assert_keeps(graph.mib, 32, seconds=0.5)
    restart_host(rig)
    assert_keeps(graph.mib, 32, seconds=0.5)
    os.kill(hog.pid, signal.SIGCONT)
    wait_until(lambda: graph.mib() + resident_bytes(hog.pid) / MiB <= 64, what="the neighbour to pay its debt")
    assert_keeps(graph.mib, 32, seconds=0.5)
    graph.do("check")


@pytest.mark.parametrize("command", ["run", "set", "set-host"])
def test_a_new_reservation_is_whole_once_it_is_granted(make_rig, command):
    """The link needs over two seconds for the neighbour's pages."""
    rig = make_rig(link="200Mbit")
    job = Tenant(rig, "job", "fill 56")
    graph = Tenant(rig, "graph", reserve="40M" if command == "run" else None)
    if command == "set":
        rig.cli("set", "graph", "--reserve", "40M")
    elif command == "set-host":
        set_host(rig, "--reserve", "graph=40M")
    assert job.mib() <= 24, "the neighbour still has some of it"
    os.kill(job.pid, signal.SIGSTOP)
    graph.do("fill 40")
    assert graph.mib() >= 40


@pytest.mark.known_bug("one-user-takes-all", shows="cannot reserve")
@pytest.mark.at_once
def test_by_default_one_user_leaves_another_something_to_reserve(rig):
    greedy = rig.spawn([*as_nobody(rig, reserve="60M"), "sh", "-c", "echo; read line"], **NOBODY)
    greedy.stdout.readline()
    execute([*as_nobody(rig, reserve="8M"), "true"], **{**NOBODY, "user": 65533})


@pytest.mark.at_once
def test_silent_callers_cost_the_daemon_few_threads(rig):
    def threads():
        return len(os.listdir(f"/proc/{rig.pid('host0')}/task"))

    before = threads()
    callers = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(200)]
    try:
        for caller in callers:
            caller.connect(str(rig.socket()))
        rig.run(["true"])  # Callers are taken in turn.
        assert threads() - before < 100, f"{threads() - before} more threads"
    finally:
        for caller in callers:
            caller.close()
