"""With `--commit touch` the donors' room goes to what is written, and a write that finds none fails loudly."""

import errno
import os
import random
import signal
import subprocess
import sys
import time

import pytest

import history
from local_cluster import GiB, MiB, wait_until
from record import PATIENCE
from runs import ask, next_line, tell
from test_mixed_faults import hinder

# Prints the value of each line of its input. A child evaluates its own line once its parent reaps it.
PROGRAM = """
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def allocate(mib):
    global memory
    memory = mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE)
def marks(mib):
    return range(0, mib << 20, 1 << 14)
def write(mib, stamp):
    for mark in marks(mib):
        memory[mark:mark + 8] = (stamp * (mark + 1)).to_bytes(8)
def has(mib, stamp):
    return all(memory[mark:mark + 8] == (stamp * (mark + 1)).to_bytes(8) for mark in marks(mib))
def fork(line):
    awaited, release = os.pipe()
    if (pid := os.fork()) == 0:
        os.close(release)
        os.read(awaited, 1)
        os._exit(0 if eval(line) else 1)
    children.append((pid, release))
def reap():
    pid, release = children.pop()
    os.close(release)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
children = []
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""
INTERPRETER_MIB = 16
NO_MEMORY = "Cannot allocate memory"


def start(rig, *lines, commit="touch", limit="2M", **terms):
    prefix = rig.prefix(limit=limit, commit=commit, **terms)
    program = rig.spawn([*prefix, sys.executable, "-c", PROGRAM], stderr=subprocess.PIPE)
    do(program, *lines)
    return program


def do(program, *lines):
    for line in lines:
        assert (answer := ask(program, line)) in ("None", "True", "0"), f"{line}: {answer}"


def held_mib(rig):
    """Of one copy, by the donors' own count."""
    return sum(donor["committed_bytes"] for donor in rig.status()["donors"] if donor["state"] != "down") / 2 / MiB


def await_held(rig, least, most):
    wait_until(lambda: least <= held_mib(rig) <= most, PATIENCE, what=f"{least} to {most} MiB to be held")


def fill_donors(rig):
    return rig.recorder("ballast", roles="r", size=4 * GiB, piece=4 * MiB, run_class="latency")


def test_room_follows_what_is_written_through_a_restart(make_rig):
    rig = make_rig(commit="touch")
    program = start(rig, "allocate(32 << 10)", "has(256, 0)", commit=None)
    await_held(rig, 0, INTERPRETER_MIB)
    do(program, "has(1, 0)")
    rig.restart("host0")
    do(program, "write(64, 1)", "has(64, 1)")
    await_held(rig, 64, 1.3 * 64 + INTERPRETER_MIB)
    [partition] = rig.partitions()
    assert 16 * MiB <= partition["written_bytes"] <= (16 + INTERPRETER_MIB) * MiB
    do(program, "memory.madvise(mmap.MADV_DONTNEED)", "has(64, 0)")
    await_held(rig, 0, INTERPRETER_MIB)
    assert ask(start(rig, commit="map"), "allocate(32 << 10)") == NO_MEMORY


def test_a_new_daemon_finds_the_pages_that_have_no_room(make_rig):
    """It could otherwise map one again just after the process has dropped it, and then lose track of it."""
    rig = make_rig()
    program = start(rig, "allocate(32)", "memory.find(b'x', 0, 1) < 0", limit=None, reserve="48M")
    rig.kill("donor0", "donor1")  # With no room to borrow, each page that is read takes a frame.
    do(program, "memory.find(b'x') < 0")
    rig.restart("host0")
    for donor in "donor0", "donor1":
        rig.start_node(donor)
    rig.await_health()
    wait_until(lambda: rig.partitions()[0]["resident_bytes"] >= 32 * MiB, what="its pages to be counted")


def test_what_is_only_read_keeps_neither_frames_nor_room(make_rig):
    rig = make_rig()
    program = start(rig, "allocate(256)", limit="4M")

    def reads_without_faults():
        before = rig.partitions()[0]["faults"]
        do(program, "has(256, 0)")
        return rig.partitions()[0]["faults"] - before < 1000

    wait_until(reads_without_faults, PATIENCE)
    await_held(rig, 0, INTERPRETER_MIB)
    rig.restart("host0")
    do(program, "fork('write(16, 2) or has(16, 2)')", "write(32, 1)", "reap()", "has(32, 1)")
    await_held(rig, 32, 1.3 * 32 + INTERPRETER_MIB)
    do(program, "memory.madvise(mmap.MADV_DONTNEED)", "has(64, 0)")
    await_held(rig, 0, INTERPRETER_MIB)


@pytest.mark.at_once
def test_the_librarys_commit_still_commits(make_rig):
    rig = make_rig(donor_mib=64, commit="touch")
    program = start(rig, "exec('import ctypes; library = ctypes.CDLL(None); place = ctypes.c_void_p()')")
    allocate = "library.farfence_allocate(ctypes.c_size_t({} << 20), ctypes.byref(place))".format
    assert history.REFUSALS[int(ask(program, allocate(1024)))] == "capacity"
    do(program, allocate(32), "library.farfence_discard(place, ctypes.c_size_t(32 << 20))")
    assert rig.partitions()[0]["committed_bytes"] > 32 * MiB


def test_a_write_waits_for_room_to_return(make_rig):
    """While a donor is away, it does so for a minute."""
    rig = make_rig(donors=4, donor_mib=64)
    rig.kill("donor3")
    program = start(rig, "allocate(16)", "write(4, 1)")
    ballast = fill_donors(rig)
    tell(program, "write(16, 2)")
    wait_until(lambda: any(each["waits_for"] == "room on the donors" for each in rig.partitions()))
    ballast.kill()
    assert next_line(program) == "None"
    do(program, "has(16, 2)")


@pytest.mark.parametrize("terms, line, status, cause, words", [
    ({}, "write(256, 1)", -signal.SIGBUS, "capacity", "the donors have no room left"),
    ({"commit_limit": "32M"}, "open('/dev/zero', 'rb').readinto(memory)", -signal.SIGKILL, "limit", "--commit-limit"),
])
def test_a_write_that_finds_no_room_fails_with_the_cause(make_rig, terms, line, status, cause, words):
    rig = make_rig(donor_mib=64)
    program = start(rig, "allocate(256)", **terms)
    errors = program.communicate(line + "\n", timeout=PATIENCE)[1]
    assert program.returncode == status and "cannot write to more memory" in errors and words in errors
    assert rig.report_of("host0")["refusals"][cause] == 1


def test_relatives_keep_their_room_through_restarts_and_repairs(make_rig):
    rig = make_rig(donors=4, donor_mib=1024)
    parent = start(rig, "allocate(192)", "write(192, 1)", "has(192, 1)", "fork('has(192, 1)')", "fork('has(192, 1)')")
    rig.restart("host0")
    do(parent, "fork('has(192, 1)')", "fork('write(16, 3) or has(16, 3)')")
    most = held_mib(rig) + 4 * INTERPRETER_MIB
    rig.restart("donor1")
    rig.await_health()
    rig.restart("donor0", empty=True)
    rig.await_health()
    await_held(rig, 5 * 192, most)
    rig.restart("donor2", empty=True)
    do(parent, "write(16, 2)", "reap()", "reap()", "has(16, 2)", "memory.close()")
    await_held(rig, 2 * 192, most)
    do(parent, "reap()", "reap()")
    await_held(rig, 0, INTERPRETER_MIB)


def test_on_full_donors_both_sides_of_a_fork_can_rewrite_what_was_written(make_rig):
    rig = make_rig(donor_mib=192)
    parent = start(rig, "allocate(1024)", "write(64, 1)", "has(64, 1)",
                   "fork('has(64, 1) and not write(64, 3) and has(64, 3)')")
    fill_donors(rig)
    assert ask(parent, "fork('True')") == NO_MEMORY
    do(parent, "write(64, 2)", "has(64, 2)", "reap()")


def test_mremap_takes_room_only_for_what_it_moves(make_rig):
    rig = make_rig(donor_mib=128)
    program = start(rig, "allocate(32)", "write(32, 1)")
    ballast = fill_donors(rig)
    assert ask(program, "memory.resize(16 << 30)") == NO_MEMORY
    ballast.finish()
    wait_until(lambda: ask(program, "memory.resize(16 << 30)") == "None", PATIENCE)
    do(program, "has(32, 1)")
    await_held(rig, 32, 40 + INTERPRETER_MIB)


def test_a_mapping_of_many_terabytes_pages(make_rig):
    rig = make_rig()
    start(rig, "allocate(8 << 20)", "len(mmap.mmap(-1, 100 << 30, flags=mmap.MAP_PRIVATE)) > 0", "write(64, 1)",
          "fork('has(64, 1)')", "reap()", "has(64, 1)")
    await_held(rig, 64, 1.3 * 64 + INTERPRETER_MIB)


@pytest.mark.parametrize("lines, cause, words", [
    (["allocate(200)", "allocate(1024)"], "capacity", "it has written only"),
    (["allocate(8 << 20)"], "limit", "cannot allocate 8 TiB"),
    (["allocate(1)", "memory.resize(1 << 40)"], "limit", "cannot allocate 1 TiB"),
])
def test_without_the_option_a_refusal_names_it(make_rig, lines, cause, words):
    rig = make_rig()
    program = start(rig, *lines[:-1], commit=None)
    output, errors = program.communicate(lines[-1] + "\n", timeout=PATIENCE)
    assert output.strip() == NO_MEMORY and words in errors and "--commit touch" in errors
    assert rig.report_of("host0")["refusals"][cause] == 1


def test_both_kinds_keep_their_pages_on_full_donors_through_forks_and_a_death(make_rig):
    rig = make_rig(donors=4, donor_mib=128)
    mapping = rig.recorder("map", plain=True, roles="wf", size=16 * MiB)
    touching = rig.recorder("touch", plain=True, roles="rf", size=64 * MiB, commit="touch").do("clean")
    ballast = fill_donors(rig)
    for recorder in mapping, touching:
        recorder.do("work")
        wait_until(lambda: history.fork_refusal(errno.ENOMEM) in recorder.refusals(), PATIENCE)
    rig.kill("donor0")
    rig.await_problem("DONOR_DOWN")
    rig.await_two_copies()
    touching.await_progress(100)
    rig.start_node("donor0", empty=True)
    ballast.finish()
    rig.add_donor(256)
    rig.add_donor(256)
    wait_until(lambda: history.Kind.reaped in touching.events()["kind"], PATIENCE)
    rig.verify(full=True)


@pytest.mark.parametrize("seed", map(int, os.environ.get("FAULT_SEEDS", "1").split()))
def test_mixed_faults(make_rig, seed):
    rig = make_rig(donors=4, commit="touch")
    recorders = [rig.recorder(plain=True, roles="rf", size=64 * MiB), rig.recorder(plain=True, roles="ak", size=MiB),
                 rig.recorder(plain=True, roles="vx", size=MiB, run_class="latency")]
    dice = random.Random(seed)
    rig.restart(dice.choice(rig.donors), empty=True)
    for _ in range(3):
        for recorder in recorders:
            recorder.do("clean").do("work")
        end = hinder(rig, dice)
        time.sleep(dice.uniform(0, 0.3))
        rig.restart(dice.choice(rig.alive()))
        end()
    rig.await_progress()
    rig.verify(refusals=True)
