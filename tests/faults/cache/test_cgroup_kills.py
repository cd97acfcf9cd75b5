"""Programs that share a memory cgroup are paged or refused, and the kernel kills none of them."""

import errno
import os
import signal
from pathlib import Path

import pytest

from actors import ACTOR, Actor, Service
from cgroups import MemoryCgroup
from fleets import holds_within
from local_cluster import BUILD, wait_until
from record import await_ok
from runs import ask, restart_host
from stores.test_competing_for_memory import inside
from tenants import assert_comes_to, make_cgroup

__all__ = ["make_cgroup"]

REFUSED = "ended with status 125"
WITHOUT_CGROUPS = ["unshare", "--mount", "sh", "-c", 'umount --lazy /sys/fs/cgroup && exec "$0" "$@"']
A_FILTER = [BUILD / "tests/programs/faking", 312, 0, errno.EPERM]  # It forbids kcmp.
shows_a_kill = {"shows": "the cgroup killed", "depends_on_timing": True}


def assert_no_kill(cgroup, actor, script, seconds=0, refusal=None):
    """While the actor acts that out, or for so long afterwards."""
    answer = actor.ask(script)
    assert not holds_within(seconds, cgroup.kills), "the cgroup killed a process"
    assert isinstance(answer, int) or answer == refusal


def test_a_program_whose_first_thread_has_ended(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="256M"), make_cgroup(96)
    job = Actor(rig, "job", "fill 16", "end-first-thread", cgroup=cgroup)
    rig.await_cgroup_survey()
    assert_no_kill(cgroup, job, "repeat 32; fill 4; sleep 50000")


def test_a_program_that_grows_just_after_it_has_entered(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="256M"), make_cgroup(96)
    job = Actor(rig, "job", "fill 16")
    cgroup.enter(job.pid)
    assert_no_kill(cgroup, job, "fill 160")


def test_a_program_that_forks_just_after_it_has_grown(make_cgroup, make_rig):
    rig = make_rig(cache="1G", donor_mib=2048, unbacked=True)
    for _ in range(3):
        cgroup = make_cgroup(170)
        job = Actor(rig, "job", "map 120", cgroup=cgroup)
        rig.await_cgroup_survey()
        job.do("write", "child")
        assert_no_kill(cgroup, job, "write")


def test_a_program_in_the_cgroup_of_a_daemon_that_has_none_mounted(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="192M"), make_cgroup(320)
    rig.wrap("host0", inside(cgroup) + WITHOUT_CGROUPS)
    restart_host(rig)
    assert ask(rig.spawn([ACTOR], preexec_fn=cgroup.enter), "fill 180") == "0"
    assert_no_kill(cgroup, Actor(rig, "job", cgroup=cgroup), "fill 300")


def test_a_program_in_a_small_cgroup_that_the_daemon_cannot_see(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="192M"), make_cgroup(64)
    rig.wrap("host0", WITHOUT_CGROUPS)
    restart_host(rig)
    assert_no_kill(cgroup, Actor(rig, "job", cgroup=cgroup), "fill 200", refusal=REFUSED)


def test_programs_in_such_a_cgroup_once_the_first_has_ended(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="192M"), make_cgroup(96)
    rig.wrap("host0", WITHOUT_CGROUPS)
    restart_host(rig)
    first, *others = (Actor(rig, name, "fill 16", cgroup=cgroup) for name in "abc")
    first.kill()
    for job in others:
        assert_no_kill(cgroup, job, "fill 80", seconds=1)


@pytest.mark.known_bug("unmounted-cgroups-are-guessed", **shows_a_kill)
def test_a_program_in_a_small_cgroup_that_it_cannot_see_either(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="192M"), make_cgroup(64)
    rig.wrap("host0", WITHOUT_CGROUPS)
    restart_host(rig)
    answer = ask(rig.spawn([*WITHOUT_CGROUPS, *rig.prefix(), ACTOR], preexec_fn=cgroup.enter), "fill 200")
    assert not cgroup.kills(), "the cgroup killed a process"
    assert answer in ("0", REFUSED)


@pytest.mark.known_bug("unmounted-cgroups-are-guessed", **shows_a_kill)
def test_a_program_in_a_small_cgroup_outside_the_daemons_namespace(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="192M"), make_cgroup(64)
    rig.wrap("host0", [*inside(make_cgroup(1024)), "unshare", "--cgroup", *WITHOUT_CGROUPS])
    restart_host(rig)
    assert_no_kill(cgroup, Actor(rig, "job", cgroup=cgroup), "fill 200", refusal=REFUSED)


@pytest.mark.known_bug("first-local-memory-overfills-a-cgroup", **shows_a_kill)
def test_many_workers_that_each_rewrite_a_small_heap(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="256M"), make_cgroup(192)
    parent = Actor(rig, "parent", "fill 6", cgroup=cgroup, attach="late")
    assert_no_kill(cgroup, parent, "repeat 40; sleep 100000; child; write", seconds=1)


def test_many_workers_that_each_outgrow_a_small_heap(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="128M", donor_mib=2048, unbacked=True), make_cgroup(128)
    parent = Actor(rig, "parent", cgroup=cgroup, attach="late")
    assert_no_kill(cgroup, parent, "repeat 20; sleep 200000; child; repeat 12; fill 1", seconds=1)


def test_a_reservation_that_does_not_fit_beside_the_first_local_memory(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="256M"), make_cgroup(64)
    service = Actor(rig, "service", cgroup=cgroup, reserve="53M", attach="late")
    assert_no_kill(cgroup, service, "fill 7; fill 120; thread; repeat; write-any", seconds=5, refusal=REFUSED)


@pytest.mark.parametrize("limit", [None, "256M"], ids=["but for a tool", "wholly"])
def test_a_new_reservation_beside_a_job_that_fills_the_cgroup(make_cgroup, make_rig, limit):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(256)
    Actor(rig, "job", "fill 280", "write", "thread; repeat; write", cgroup=cgroup, limit=limit)
    service = Actor(rig, "service", cgroup=cgroup, reserve="100M")
    assert_no_kill(cgroup, service, "fill 100", seconds=1, refusal=REFUSED)


def test_two_services_that_take_snapshots_at_once(make_cgroup, make_rig):
    rig = make_rig(cache="512M")
    for _ in range(3):
        cgroup = make_cgroup(256)
        one, other = (Service(rig, name, "fill 70", "thread; repeat; write", cgroup=cgroup) for name in "ab")
        for service in one, other:
            assert_comes_to(service.mib, 70)
        rig.await_cgroup_survey()
        one.tell("child")
        assert_no_kill(cgroup, other, "child", seconds=2, refusal="ENOMEM")
        one.kill()
        other.kill()


def test_the_workers_of_a_service_that_has_reserved_most_of_it(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="512M", donors=6, donor_mib=2048, unbacked=True), make_cgroup(128)
    service = Actor(rig, "service", "fill 96", cgroup=cgroup, reserve="96M", commit="touch", attach="at-once")
    assert_no_kill(cgroup, service, "child 12; repeat; write-any 8; sleep 20", seconds=4)


def test_a_helper_that_locks_more_than_the_reservation_leaves(make_cgroup, make_rig):
    rig, cgroup = make_rig(cache="512M"), make_cgroup(256)
    service = Actor(rig, "service", "fill 180", "delegate", "map 80", cgroup=cgroup, reserve="180M")
    assert (answer := service.ask("lock; write")) in (0, "ENOMEM"), f"the helper {answer}"


@pytest.mark.parametrize(("step", "under"), [("read-any", []), ("read", []), ("read", A_FILTER)],
                         ids=["read-any", "read", "under a seccomp filter"])
@pytest.mark.known_bug("oom-kill-takes-a-bystander", shows="a bystander was killed", depends_on_timing=True)
def test_bystanders_of_a_program_that_leaks_local_memory(make_cgroup, rig, step, under):
    for _ in range(4):
        cgroup = make_cgroup(160)
        bystanders = [rig.spawn(["sleep", "inf"], preexec_fn=cgroup.enter) for _ in range(5)]
        leaker = Actor(rig, "leaker", "fill 64", f"thread 4; repeat; {step}", cgroup=cgroup, limit="16M", under=under)
        assert leaker.ask("leak") == f"ended with status {-signal.SIGKILL}"
        assert not holds_within(1.5, lambda: any(each.poll() for each in bystanders)), "a bystander was killed too"


def ballast_kib(pid):
    tasks = Path(f"/proc/{pid}/task")
    wait_until(lambda: len(list(tasks.iterdir())) == 2, what="the evictor's assistants to end")
    return sum(file.stat().st_blocks // 2 for file in tasks.glob("*/fd/*") if "ballast" in os.readlink(file))


def test_a_program_under_a_seccomp_filter_has_ballast_too(rig):
    assert ballast_kib(Actor(rig, "job", "fill 16", "read", limit="4M", under=A_FILTER).pid) >= 128


@pytest.mark.parametrize(("limits", "has_it"), [([], True), (["--nofile=16"], False), (["--fsize=0"], False)])
def test_the_ballast_that_makes_that_rare_gives_way_to_low_limits(rig, limits, has_it):
    program = rig.spawn([*rig.prefix(limit="4M", attach=None), "prlimit", *limits, ACTOR])
    assert ask(program, "fill 16; read") == "0"
    assert (ballast_kib(program.pid) >= 128) == has_it


@pytest.mark.guest("6.12")
@pytest.mark.timed  # On a share of the cores, its emulated machine does not end in time.
def test_a_program_beside_cached_files_that_cannot_be_reclaimed(make_rig):
    rig = make_rig(donors=2, cache="128M", unbacked=True, polling_cores=0)
    Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+memory")
    whole = MemoryCgroup(96)
    protected, own = whole.child("protected"), whole.child("own")
    (protected.path / "memory.min").write_text("64M")
    script = "exec < /dev/vda; head -c 48M > /dev/null; echo ok; exec sleep inf"  # The cache lasts while it is open.
    await_ok(rig.spawn(["sh", "-c", script], preexec_fn=protected.enter), "the disk to be read")
    job = Actor(rig, "job", "map 72", cgroup=own, limit="96M")
    for _ in range(9):  # An emulated machine can take over a minute to send all those pages out.
        assert_no_kill(whole, job, "repeat 8; write-on 256; sleep 100000")
    assert job.mib() > 8, "it wrote the same pages each time"
