"""A donor lends no more than it may have, and stays within the memory that its start asked for."""

import json
import re
import signal
import sys
import time
from pathlib import Path

import pytest

from actors import Actor
from cgroups import Cgroup, MemoryCgroup, made_or_skipped
from fleets import await_memory
from local_cluster import execute, wait_until
from record import PATIENCE
from stores.test_competing_for_memory import inside
from tenants import make_cgroup

__all__ = ["make_cgroup"]


def starts(rig, donor, wrapper, **options):
    """Starts it afresh. Returns whether it serves, once it has taken what memory it can or has ended."""
    if donor in rig.alive():
        rig.kill(donor)
    rig.store(donor).unlink(missing_ok=True)
    rig.configure(donor, **options)
    rig.wrap(donor, wrapper)
    rig.start_node(donor)
    daemon = rig.daemon(donor)

    def has_settled():
        status = json.loads(rig.cli("status", "--json").stdout)
        return rig.entry(status, donor).get("taking_memory") is False or daemon.poll() is not None

    wait_until(has_settled, PATIENCE)
    if daemon.returncode is None:
        return True
    assert rig.await_exit(donor) != -signal.SIGKILL, "the kernel killed the donor"
    assert re.search("[MG]iB", rig.logs()[donor].splitlines()[-1]), "it should name its limit"
    return False


def confine_tightly(rig, make_cgroup, donor, mib):
    """In the smallest cgroup that its start accepts."""
    limit = int(mib * 1.013) + 35
    cgroup = make_cgroup(limit)
    while not starts(rig, donor, inside(cgroup), unbacked=False):
        cgroup.limit(limit := limit + 8)
    rig.await_health()
    await_memory(rig)
    return cgroup


def assert_survives(cgroup, actors, script):
    for actor in actors:
        actor.tell(script)
    for actor in actors:
        wait_until(lambda: cgroup.kills() or isinstance(actor.answer(patience=0), int), PATIENCE)
    assert not cgroup.kills(), "the kernel killed the donor"


def test_it_stays_within_its_cgroup_while_programs_fork_and_write(make_cgroup, make_rig):
    rig = make_rig(donors=2, donor_mib=1400, unbacked=True, hosts=4, cache="128M")
    cgroup = confine_tightly(rig, make_cgroup, "donor0", 1400)
    jobs = [Actor(rig, "job", host=number % 4, limit="6M", attach="at-once") for number in range(48)]
    for script in "fill 8", "child", "write", "read":
        assert_survives(cgroup, jobs, script)


def test_it_stays_within_its_cgroup_on_a_lossy_link(make_cgroup, make_rig):
    execute("ip link set lo mtu 1500 gso_max_segs 1".split())
    rig = make_rig(donors=2, donor_mib=256)
    cgroup = confine_tightly(rig, make_cgroup, "donor0", 256)
    job = Actor(rig, "job", "fill 128", limit="16M")
    rig.cut(rig.hosts, ["donor0"], both_ways=False, percent=1)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        assert_survives(cgroup, [job], "write 32")


@pytest.fixture
def escaped_cgroup():
    """With a hyphen in its name, as systemd writes that."""
    with made_or_skipped(MemoryCgroup, 128, r"\x2dmemory") as made:
        yield made


def test_it_finds_the_limit_of_a_container_whose_cgroup_has_a_backslash(escaped_cgroup, make_rig, tmp_path):
    hierarchy = "/sys/fs/cgroup" + "/memory" * escaped_cgroup.is_v1
    mounts = 'mount --bind "$0" "$1" && umount --lazy "$2" && mount --move "$1" "$2" && shift 2 && exec "$@"'
    container = [*inside(escaped_cgroup), "unshare", "--mount", "sh", "-c", mounts, escaped_cgroup.path, tmp_path,
                 hierarchy]
    assert not starts(make_rig(donors=2, donor_mib=16), "donor0", container, size="256M")


@pytest.mark.known_bug("trial-for-a-hidden-limit-kills", shows="the kernel killed", depends_on_timing=True)
def test_its_trial_for_a_hidden_limit_gets_nobody_killed(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(150), make_rig(donors=2, donor_mib=16)
    neighbour = "import mmap\nwhile True: mmap.mmap(-1, 6 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE).close()"
    rig.spawn([sys.executable, "-c", neighbour], preexec_fn=cgroup.enter)
    hidden = ["unshare", "--mount", "sh", "-c", 'umount --lazy /sys/fs/cgroup && exec "$0" "$@"']
    for _ in range(4):
        starts(rig, "donor0", [*inside(cgroup), *hidden], size="256M")
        assert cgroup.kills() == 0, "the kernel killed a process"


@pytest.mark.guest("6.12")
def test_it_survives_a_limit_above_its_cgroup_namespace(make_rig):
    Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+memory")
    own = MemoryCgroup(150).child("container")
    mounts = 'umount /sys/fs/cgroup && mount -t cgroup2 none /sys/fs/cgroup && exec "$0" "$@"'
    container = [*inside(own), "unshare", "--cgroup", "--mount", "sh", "-c", mounts]
    starts(make_rig(donors=2, donor_mib=16, polling_cores=0), "donor0", container, size="256M")


with_a_small_node = pytest.mark.guest(
    "6.12", qemu="-object memory-backend-ram,id=large,size=1664M -numa node,cpus=0-1,memdev=large "
                 "-object memory-backend-ram,id=small,size=384M -numa node,cpus=2,memdev=small".split())
# Becomes its words, under MPOL_BIND | MPOL_F_RELATIVE_NODES for the fourth node. Of two, that is the second.
BOUND_BY_RANK = """
import ctypes, os, sys
assert ctypes.CDLL(None).syscall(238, 2 | 1 << 14, ctypes.byref(ctypes.c_ulong(1 << 3)), 64) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@with_a_small_node
def test_it_lends_what_fits_a_node_that_is_given_by_rank(make_rig):
    rig = make_rig(donors=2, donor_mib=16, polling_cores=0)
    rig.kill("donor0")
    rig.wrap("donor0", [sys.executable, "-c", BOUND_BY_RANK])
    rig.configure("donor0", size="512M", unbacked=False)
    rig.start_node("donor0", empty=True)
    status = rig.wait_for(lambda status: rig.entry(status, "donor0").get("taking_memory") is False)
    assert 64 << 20 <= rig.entry(status, "donor0")["capacity_bytes"] < 384 << 20


@with_a_small_node
def test_it_survives_being_bound_to_a_small_memory_node(make_rig):
    Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+cpuset")
    bound = Cgroup("cpuset")
    (bound.path / "cpuset.mems").write_text("1")
    Path("/proc/self/oom_score_adj").write_text("-1000")  # So that only the donor can be the victim.
    wrapper = ["choom", "--adjust", "1000", "--", *inside(bound)]
    starts(make_rig(donors=2, donor_mib=16, polling_cores=0), "donor0", wrapper, size="512M")
