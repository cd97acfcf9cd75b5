"""The wait of an allocation or a fork does not grow with the fleet."""

import select
import sys
import time
from pathlib import Path

from runs import next_line
from donors.test_ailing import firewalled, problem
from calls.test_forks import start_parent
from hosts.test_shortages import allocator

LONGEST_WAIT = 40


def test_an_allocation_is_refused_in_time_when_many_donors_are_firewalled(make_rig):
    rig = make_rig(donors=12, donor_mib=64)
    program = allocator(rig)
    with firewalled(rig, rig.donors):
        print(32, file=program.stdin, flush=True)
        assert select.select([program.stdout], [], [], LONGEST_WAIT)[0], "it still waits"
        assert next_line(program) == "refused"
    rig.wait_for(lambda status: not problem(status, "DONOR_AILING"))
    print(32, file=program.stdin, flush=True)
    assert next_line(program) == "granted"


def parent_with_spare_frames(rig):
    parent = start_parent(rig, 16)
    rig.cli("set", Path(sys.executable).name, "--limit", "48M")  # It needs frames to answer, and no page can leave.
    return parent


def test_a_fork_is_refused_in_time_when_many_donors_are_firewalled(make_rig):
    rig = make_rig(donors=12, donor_mib=64)
    parent = parent_with_spare_frames(rig)
    with firewalled(rig, rig.donors):
        print(file=parent.stdin, flush=True)
        assert select.select([parent.stdout], [], [], LONGEST_WAIT)[0], "it still waits"
        assert next_line(parent) == "Cannot allocate memory"


def test_a_forks_wait_does_not_begin_again_when_such_donors_return_from_a_pause(make_rig):
    rig = make_rig(donors=12, donor_mib=64)
    parent = parent_with_spare_frames(rig)
    with firewalled(rig, rig.donors):
        print(file=parent.stdin, flush=True)
        deadline = time.monotonic() + LONGEST_WAIT
        rig.await_problem("DONOR_AILING")
        for donor in rig.donors:
            rig.pause(donor)
        time.sleep(1)
        for donor in rig.donors:
            rig.resume(donor)
        assert next_line(parent, deadline - time.monotonic()) == "Cannot allocate memory"
