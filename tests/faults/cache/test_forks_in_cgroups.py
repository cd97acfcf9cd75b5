"""A page costs its cgroup until the last process lets go of it, so no fork gets a program killed there."""

import os
import signal

import pytest

from runs import ask, restart_host
from tenants import Tenant, assert_comes_to, make_cgroup

__all__ = ["make_cgroup"]

TERMS = pytest.mark.parametrize("terms", [{"reserve": "60M"}, {"limit": "80M"}], ids=["a service", "a job"])
DEEDS = pytest.mark.parametrize("first", [[], ["shrink 0"]], ids=["grows", "frees and builds"])


def fill_unharmed(cgroup, program):
    answer = ask(program.process, "fill 64")
    assert not cgroup.kills(), "the cgroup killed a process"
    assert answer == "0"
    program.do("check")


@TERMS
@DEEDS
def test_a_parent_beside_a_child_that_sleeps(make_cgroup, make_rig, terms, first):
    cgroup, rig = make_cgroup(96), make_rig(cache="256M", link="1Gbit")
    parent = Tenant(rig, "parent", "fill 64", cgroup=cgroup, **terms)
    child = parent.do("fork-sleeper 60000")
    parent.do(*first)
    fill_unharmed(cgroup, parent)
    os.kill(child, signal.SIGKILL)
    parent.do("serve")
    assert_comes_to(parent.mib, 55)


@TERMS
@DEEDS
def test_a_parent_beside_a_child_that_is_stopped(make_cgroup, make_rig, terms, first):
    """It gives up nothing, so the parent is paged in what is left."""
    cgroup, rig = make_cgroup(96), make_rig(cache="256M")
    parent = Tenant(rig, "parent", "fill 64", cgroup=cgroup, **terms)
    os.kill(parent.do("fork-sleeper 60000"), signal.SIGSTOP)
    parent.do(*first)
    fill_unharmed(cgroup, parent)


@DEEDS
def test_a_parent_that_a_new_daemon_has_taken_over(make_cgroup, make_rig, first):
    cgroup, rig = make_cgroup(96), make_rig(cache="256M")
    parent = Tenant(rig, "parent", "fill 64", cgroup=cgroup, reserve="60M")
    os.kill(parent.do("fork-sleeper 60000"), signal.SIGSTOP)
    restart_host(rig)
    parent.do(*first)
    fill_unharmed(cgroup, parent)


@DEEDS
def test_a_child_beside_a_parent_that_sleeps(make_cgroup, make_rig, first):
    cgroup, rig = make_cgroup(96), make_rig(cache="256M", link="1Gbit")
    fill_unharmed(cgroup, Tenant(rig, "family", "fill 64", "delegate", *first, cgroup=cgroup, reserve="60M"))
