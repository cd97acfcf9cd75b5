"""The wait of an allocation or a fork does not grow with the fleet."""

import select
import sys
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


def test_a_fork_is_refused_in_time_when_many_donors_are_firewalled(make_rig):
    rig = make_rig(donors=12, donor_mib=64)
    parent = start_parent(rig, 16)
    rig.cli("set", Path(sys.executable).name, "--limit", "48M")  # It needs frames to answer, and no page can leave.
    with firewalled(rig, rig.donors):
        print(file=parent.stdin, flush=True)
        assert select.select([parent.stdout], [], [], LONGEST_WAIT)[0], "it still waits"
        assert next_line(parent) == "Cannot allocate memory"
