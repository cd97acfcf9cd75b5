"""Correct programs that ask more of a pager than most."""

import random
import signal
import subprocess
import sys
import time
from ctypes.util import find_library

import pytest

from local_cluster import BUILD, execute

DEMANDING = BUILD / "tests/programs/demanding"
known_bug = pytest.mark.known_bug


@pytest.mark.parametrize("program, limit", [
    ("fork", "16M"),
    ("replace", "16M"),
    ("unforked", "16M"),
    ("pidfd", "16M"),
    ("overheard", "16M"),
    ("starved", "16M"),
    ("copy", "256K"),
    pytest.param("inline", "16M", marks=known_bug("inline-mmap-silently-local", shows="is not far")),
    ("filter", "16M"),
    ("signal", "16M"),
    ("roll-call", "16M"),
    pytest.param("raw-signal", "16M", marks=known_bug("signal-to-every-thread-hangs", shows="does not answer")),
    pytest.param("robust", "1M", marks=known_bug("own-robust-list", shows="its dead owner")),
])
def test_it_runs_as_in_linux(cluster, program, limit):
    cluster.run([DEMANDING, program], limit=limit, timeout=60)


@pytest.mark.parametrize("program, stop", [("children", signal.SIGKILL), ("reaper", signal.SIGTERM)])
def test_a_restart_brings_no_signal_from_an_unknown_child(cluster, program, stop):
    forker = cluster.spawn([*cluster.prefix(), DEMANDING, program], stderr=subprocess.PIPE)
    forker.stdout.readline()
    for _ in range(20):
        if forker.poll() is None:
            time.sleep(0.05)
            cluster.kill("host0", stop)
            cluster.up()
    _, complaint = forker.communicate(timeout=60)
    assert forker.returncode == 0, complaint


@pytest.mark.parametrize("program", ["reaper", "far-reaper"])
def test_forks_go_on_where_a_killed_daemon_left_them(cluster, program):
    """Every child sees one instant of a thread's writes, and no other child is ever seen."""
    forker = cluster.spawn([*cluster.prefix(limit="4M"), DEMANDING, program], stderr=subprocess.PIPE)
    forker.stdout.readline()
    dice = random.Random(1)
    while forker.poll() is None and cluster.logs()["host0"].count("resuming a fork") < 10:
        time.sleep(dice.uniform(0, 0.1))
        cluster.restart("host0")
    _, complaint = forker.communicate(timeout=60)
    assert (forker.returncode, complaint) == (0, "")


def test_a_child_that_cannot_be_served_is_returned_and_killed(cluster):
    assert "a child of fork is killed: cannot give" in cluster.run([DEMANDING, "unserved"]).stderr


def test_a_fork_into_a_new_namespace_outlasts_an_outage(cluster):
    """The first process is taken over, and forks, long before the last."""
    forkers = [cluster.spawn([*cluster.prefix(), DEMANDING, "namespace"]) for _ in range(30)]
    for forker in forkers:
        forker.stdout.readline()
    cluster.kill("host0")
    for forker in forkers:
        forker.stdin.close()
    cluster.up()
    assert {forker.wait(timeout=60) for forker in forkers} == {0}


@pytest.mark.skipif(find_library("mimalloc") != "libmimalloc.so.2", reason="needs mimalloc 2")
def test_mimalloc_disowns_a_far_block_only_where_it_disowns_a_native_one_as_high(cluster):
    """Before 2.1.7 it can overlook blocks at high addresses, where Linux puts them if it cannot follow the hint."""
    def block(prefix, low_addresses_taken=False):
        return execute([*prefix, sys.executable, "-c", f"""
import ctypes
if {low_addresses_taken}:
    ctypes.CDLL(None).mmap(ctypes.c_size_t(1 << 40), ctypes.c_size_t(40 << 40), 0, 0x104022, -1, ctypes.c_size_t(0))
mimalloc = ctypes.CDLL("libmimalloc.so.2")
mimalloc.mi_malloc.restype = ctypes.c_void_p
mimalloc.mi_is_in_heap_region.restype = ctypes.c_bool
block = mimalloc.mi_malloc(100)
print("high" if block > 100 << 40 else "low", mimalloc.mi_is_in_heap_region(ctypes.c_void_p(block)))
"""]).stdout
    assert block([]) == "low True\n"
    assert block(cluster.prefix()) == block([], low_addresses_taken=True) in ("high True\n", "high False\n")
