"""A program that is stopped within `fork` may stay so while donors are rebooted."""

import contextlib
import ctypes
import os
import signal
from pathlib import Path

import pytest

import store
from calls.test_forks import next_step, start_parent
from fleets import fullest, holds_within
from local_cluster import process_state

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_GETEVENTMSG, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4201, 0x4206, 0x4207
TRACESYSGOOD, TRACEFORK = 1, 2
EVENT_FORK = 1
WAIT_ALL = 0x40000000
SYS_CLONE = "56"


def ptrace(request, pid, data=0):
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.ptrace(*map(ctypes.c_long, (request, pid, 0, data))) == 0, os.strerror(ctypes.get_errno())


def copies(rig):
    return sum(store.holdings(rig.store(donor))["copies"].total() for donor in rig.donors)


@contextlib.contextmanager
def stopped_in_fork(rig, parent, who):
    """Holds the parent once its pages are cloned, or the child before its first instruction."""
    before, pid = copies(rig), parent.pid
    ptrace(PTRACE_SEIZE, pid, TRACESYSGOOD | TRACEFORK)
    ptrace(PTRACE_INTERRUPT, pid)
    print(file=parent.stdin, flush=True)
    while (stop := os.waitpid(pid, WAIT_ALL)[1]) >> 16 != EVENT_FORK:
        in_clone = Path(f"/proc/{pid}/syscall").read_text().split()[0] == SYS_CLONE
        if who == "parent" and in_clone and copies(rig) > before:
            break
        ptrace(PTRACE_SYSCALL, pid, 0 if os.WSTOPSIG(stop) & 0x7f == signal.SIGTRAP else os.WSTOPSIG(stop))
    else:
        assert who == "child"
        child = ctypes.c_long()
        ptrace(PTRACE_GETEVENTMSG, pid, ctypes.addressof(child))
        ptrace(PTRACE_DETACH, pid)
        pid, _ = os.waitpid(child.value, WAIT_ALL)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, pid)


@pytest.mark.parametrize("who", ["parent", "child"])
def test_donors_are_rebooted_in_turn(make_rig, who):
    rig = make_rig(donors=3)
    parent = start_parent(rig, 64)
    with stopped_in_fork(rig, parent, who):
        for donor in rig.donors:
            rig.restart(donor, empty=True)
            rig.await_health()
    assert parent.stdout.readline() == "forked\n"
    assert next_step(parent) == "right"


@pytest.mark.parametrize("who", ["parent", "child"])
def test_the_host_daemon_is_killed(make_rig, who):
    """The fleet has room for only one snapshot at a time."""
    rig = make_rig(donors=3)
    parent = start_parent(rig, 160)
    with stopped_in_fork(rig, parent, who):
        rig.restart("host0")
    assert parent.stdout.readline() == "forked\n"
    assert rig.logs()["host0"].count("resuming a fork") == 1
    assert next_step(parent) == "right"


def test_a_drain_ends(make_rig):
    rig = make_rig(donors=4)
    parent = start_parent(rig, 64)
    with stopped_in_fork(rig, parent, "parent"):
        rig.cli("drain", "donor0", "--no-wait")
        rig.wait_for(lambda status: rig.entry(status, "donor0").get("committed_bytes") == 0)
    assert parent.stdout.readline() == "forked\n"
    assert next_step(parent) == "right"


@pytest.mark.parametrize("donors, mib", [(4, 256), (2, 32)], ids=["repair", "no repair"])
def test_only_the_child_waits_for_the_repair_if_a_donor_dies_with_the_host_daemon(make_rig, donors, mib):
    """Other threads' writes wait as long as the parent does. The child must not run on one copy."""
    rig = make_rig(donors=donors)
    parent = start_parent(rig, mib)
    donor = fullest(rig)
    with stopped_in_fork(rig, parent, "child"):
        rig.cut(rig.donors, rig.donors)
        rig.kill("host0", donor)
        rig.start_node("host0")
    assert parent.stdout.readline() == "forked\n"
    child = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())

    def has_run_or_ended():
        return not process_state(child) or "pipe_read" in Path(f"/proc/{child}/wchan").read_text()

    assert not has_run_or_ended()
    if donors == 2:
        assert not holds_within(12, has_run_or_ended)  # A repair counts as hopeless after 4 s.
        rig.start_node(donor)
    rig.heal()
    assert next_step(parent) == "right"
