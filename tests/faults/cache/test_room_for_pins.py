"""A run that pins pages gets room from its neighbours, or is told that it cannot."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from local_cluster import wait_until
from runs import ask, restart_host, tell
from tenants import Tenant, make_cgroup

__all__ = ["make_cgroup"]


def test_it_does_not_wait_for_a_stopped_neighbour(rig):
    """The host has no memory to spare. With some, it may displace the job before it would kill the pinner."""
    meminfo = rig.dir / "meminfo"
    meminfo.write_text(re.sub(r"(MemAvailable: *)\d+", r"\g<1>0", Path("/proc/meminfo").read_text()))
    rig.wrap("host0", ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /proc/meminfo; exec "$@"', meminfo])
    restart_host(rig)
    job = Tenant(rig, "job", "fill 60")
    time.sleep(2)  # For it to count as idle.
    os.kill(job.pid, signal.SIGSTOP)
    pinner = Tenant(rig, "pinner").process
    tell(pinner, "fill-pinned 30")
    assert pinner.wait(30) == -signal.SIGKILL and "pinned" in rig.logs()["host0"]


def test_it_gets_its_share_from_a_job_that_keeps_writing_on_a_slow_link(make_rig):
    rig = make_rig(link="100Mbit")
    Tenant(rig, "job", "fill 56", "rewrite")
    pinner = Tenant(rig, "pinner")
    tell(pinner.process, "fill-pinned 22")
    wait_until(lambda: pinner.process.poll() is None and pinner.mib() >= 22, timeout=20, what="its pins")


@pytest.mark.at_once
@pytest.mark.timed
def test_a_neighbour_in_its_cgroup_makes_room_for_its_pins(make_cgroup, make_rig):
    """Its overdraft, an eighth of the cache, is more than the cgroup has to spare."""
    cgroup, rig = make_cgroup(192), make_rig(cache="512M")
    neighbour = Tenant(rig, "neighbour", "fill 150", *["serve"] * 4, cgroup=cgroup, reserve="32M")
    pinner = Tenant(rig, "pinner", cgroup=cgroup)
    for _ in range(60):
        assert ask(pinner.process, "fill-pinned 1") == "0", "it was killed"
        time.sleep(0.1)  # The neighbour meanwhile shows that it uses its pages again.
        wait_until(lambda: neighbour.mib() + pinner.mib() < 165, timeout=6, what="the neighbour to make room")
    neighbour.do("check")


@pytest.mark.at_once
def test_pins_beyond_its_cgroups_room_cost_a_reserved_neighbour_nothing(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(192), make_rig(cache="1G")
    service = Tenant(rig, "service", "fill 120", cgroup=cgroup, reserve="120M")
    pinner = Tenant(rig, "pinner", cgroup=cgroup).process
    for _ in range(90):
        tell(pinner, "fill-pinned 1")
    wait_until(lambda: pinner.poll() or service.process.poll(), timeout=60, what="one of them to be killed")
    assert service.process.poll() is None and "pinned" in rig.logs()["host0"], "the kernel killed a program"
    service.do("check")
