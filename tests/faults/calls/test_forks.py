"""A child's copies are cloned on its parent's donors. It is granted whenever the fleet has room, and only then."""

import json
import sys

import pytest

from actors import Actor
from local_cluster import MiB, wait_until
from record import PATIENCE

# Each line of input is a command. A child checks its pages, and ends, when its parent is told to check.
FAMILY = """
import mmap, os, sys
memory = mmap.mmap(-1, int(sys.argv[1]) << 20, flags=mmap.MAP_PRIVATE)
marks = range(0, len(memory), 1 << 16)
for mark in marks:
    memory[mark:mark + 8] = (mark + 1).to_bytes(8)
is_right = lambda: all(memory[mark:mark + 8] == (mark + 1).to_bytes(8) for mark in marks)
print("ready", flush=True)
input()
awaited, release = os.pipe()
try:
    if os.fork() == 0:
        os.read(awaited, 1)
        os._exit(0 if is_right() else 1)
except OSError as error:
    print(error.strerror, flush=True)
    os._exit(0)  # Python's own exit rewrites its heap, and with one donor left writes wait.
print("forked", flush=True)
input()
os.write(release, b".")
print("right" if is_right() and os.wait()[1] == 0 else "wrong", flush=True)
"""

BATCH_CEILING = 0.6  # Of each of four equal donors.


def start_parent(rig, mib):
    parent = rig.start([sys.executable, "-c", FAMILY, mib], limit="8M")
    assert parent.stdout.readline() == "ready\n"
    return parent


def next_step(parent):
    print(file=parent.stdin, flush=True)
    return parent.stdout.readline().strip()


def committed_mib(rig):
    return [donor["committed_bytes"] // MiB for donor in rig.status()["donors"]]


@pytest.mark.parametrize("victim", ["donor0", "donor2"])
def test_a_parent_on_two_full_donors_forks_and_leaves_room_for_repair(rig, victim):
    """The recorder's copies lie on the two other donors, so only the parent's donors can repair them."""
    rig.kill("donor2", "donor3")
    parent = start_parent(rig, 244)
    rig.kill("donor0", "donor1")
    rig.start_node("donor2")
    rig.start_node("donor3")
    rig.recorder(size=64 * MiB)
    rig.start_node("donor0")
    rig.start_node("donor1")
    rig.await_health()

    assert next_step(parent) == "forked"
    assert max(committed_mib(rig)) <= BATCH_CEILING * 512
    rig.kill(victim)
    rig.await_two_copies()
    rig.kill("donor1")
    rig.add_donor()  # Two donors could not hold everything twice, so a write might wait for ever.
    assert next_step(parent) == "right"
    parent.wait()
    rig.verify()


def test_a_fork_during_a_drain(make_rig):
    rig = make_rig(donors=4, link="1Gbit")
    parent = start_parent(rig, 128)
    rig.cli("drain", "donor0", "--no-wait")
    assert next_step(parent) == "forked"
    assert next_step(parent) == "right"


def test_a_fork_that_the_fleet_has_no_room_for_is_refused(rig):
    parent = start_parent(rig, 320)
    assert next_step(parent) == "Cannot allocate memory"
    assert rig.report_of("host0")["refusals"]["capacity"] == 1


def test_forks_wait_for_other_copies_to_move_if_only_one_donor_has_room(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    rig.kill("donor2")
    parent = Actor(rig, "parent", "fill 1", attach="at-once")
    assert parent.ask("child 50") == "ENOMEM"
    rig.revive("donor2")
    parent.do("child 4")  # Moving the parent's own copies makes room for two at most.


def test_a_donor_that_was_down_is_asked_before_a_fork_is_refused(make_rig):
    """The fork fits on four donors, but not on the two that hold the parent."""
    rig = make_rig(donors=4)
    rig.kill("donor2", "donor3")
    parent = start_parent(rig, 200)
    rig.outlast_grace()
    rig.revive("donor2")
    rig.revive("donor3")
    assert next_step(parent) == "forked"
    assert next_step(parent) == "right"


def test_a_fork_with_one_donor_left_is_refused_and_does_not_wait_for_ever(make_rig):
    rig = make_rig(donors=2)
    parent = start_parent(rig, 64)
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    print(file=parent.stdin, flush=True)
    assert parent.communicate(timeout=PATIENCE)[0] == "Cannot allocate memory\n"
    assert rig.report_of("host0")["refusals"]["replicas"] == 1


def test_a_fork_that_waits_in_vain_for_room_to_repair_says_so(make_rig):
    """The two donors that are left can be reached, but cannot hold everything twice."""
    rig = make_rig(donors=4, donor_mib=128)
    parent = Actor(rig, "parent", "map 132", attach="at-once")
    rig.kill("donor0")
    rig.await_problem("DONOR_DOWN")
    rig.await_two_copies()
    rig.kill("donor1")
    rig.await_problem("SINGLE_COPY")

    def names_the_room():  # On a busy machine, one of those may really be silent for a moment.
        assert parent.ask("child 1") == "ENOMEM"
        return "the donors have no room to repair it" in json.dumps(rig.status())

    wait_until(names_the_room, PATIENCE)


@pytest.mark.parametrize("restart", [False, True])
def test_a_child_has_the_pages_that_were_still_waiting_for_a_slow_link(make_rig, restart):
    rig = make_rig(donors=3, link="200Mbit")
    parent = start_parent(rig, 128)
    assert next_step(parent) == "forked"
    if restart:
        rig.restart("host0")
    assert next_step(parent) == "right"
