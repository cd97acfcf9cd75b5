"""A child that has far memory but no partition is stopped. It never reads zeros."""

import os
import signal
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, process_state, wait_until

STRAY = BUILD / "tests/programs/stray"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache="16M", donor_size="1G")


def start_vfork(cluster):
    parent = cluster.start([STRAY, "vfork"])
    return parent, int(parent.stdout.readline())


def test_an_unexpected_child_is_killed_before_a_restart_can_let_go_of_it(cluster):
    assert cluster.start([STRAY, "fork"]).wait(timeout=30) == signal.SIGKILL
    wait_until(lambda: "had far memory but no partition" in cluster.logs()["host0"])


def test_a_child_of_vfork_waits_for_the_host_daemon(cluster):
    parent, _ = start_vfork(cluster)
    cluster.kill("host0")
    print(file=parent.stdin, flush=True)
    cluster.up()
    assert parent.stdout.read() == "text: far\n"


def test_a_child_of_vfork_ends_with_its_parent(cluster):
    parent, child = start_vfork(cluster)
    parent.kill()
    wait_until(lambda: process_state(child) is None)
    wait_until(lambda: f"killed process {child}" in cluster.logs()["host0"])


def test_a_child_of_vfork_runs_nothing_once_parent_and_host_daemon_are_gone(cluster):
    parent, _ = start_vfork(cluster)
    cluster.kill("host0")
    print(file=parent.stdin, flush=True)
    time.sleep(0.2)  # It now waits for the text.
    parent.kill()
    assert parent.stdout.read() == ""


def test_a_child_of_clone_ends_with_its_parent(cluster):
    parent = cluster.start([STRAY, "clone"])
    child = int(parent.stdout.readline())
    parent.kill()
    wait_until(lambda: process_state(child) is None)


def test_a_child_of_clone_waits_once_parent_and_host_daemon_are_gone(cluster):
    parent = cluster.start([STRAY, "clone"])
    child = int(parent.stdout.readline())
    cluster.kill("host0")
    parent.kill()
    parent.wait()
    print(file=parent.stdin, flush=True)
    wait_until(lambda: process_state(child) is None or "userfault" in Path(f"/proc/{child}/wchan").read_text())
    os.kill(child, signal.SIGKILL)
    assert parent.stdout.read() == ""
