"""A large process has many userfaultfds. Forks, moves and restarts must deal with them all."""

import contextlib
import os
import random
import resource
import sys
import time
from pathlib import Path

import pytest

from local_cluster import wait_until
from runs import ask, next_line, tell

STRIPES = 32

# Each line of input is an expression, whose value it prints. A wrong or missing page fails an assertion.
PROGRAM = """
import ctypes, mmap, os, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
libc = ctypes.CDLL(None)
MiB, FIXED, PRIVATE = 1 << 20, 0x10, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
size = int(sys.argv[1]) * MiB
marks = range(0, size, 1 << 17)

def call(name, *words):
    function = libc[name]
    function.restype = ctypes.c_long
    assert (result := function(*map(ctypes.c_long, words))) != -1, name
    return result

def word(mark):
    value = ctypes.c_long()
    ctypes.memmove(ctypes.byref(value), base + mark, 8)  # Other threads run meanwhile.
    return value.value

def fill():
    for mark in marks:
        ctypes.c_long.from_address(base + mark).value = mark + 1

def check():
    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(lambda first: all(word(mark) == mark + 1 for mark in marks[first::61]), range(61)))
    return "right"

def in_child(work):
    if (child := os.fork()) == 0:
        os._exit(0 if work() else 1)
    assert os.waitpid(child, 0)[1] == 0
    return check()

def move():
    global base
    place = call("mmap", 0, size + 8 * MiB, 0, PRIVATE, -1, 0) + 5 * MiB
    base = call("mremap", base, size, size, 3, place)
    return check()

def cover_and_take_back():
    with tempfile.TemporaryFile() as file:
        call("mmap", base, size, mmap.PROT_READ, mmap.MAP_PRIVATE | FIXED, file.fileno(), 0)
    def take_back():
        call("mmap", base, size, mmap.PROT_READ | mmap.PROT_WRITE, PRIVATE | FIXED, -1, 0)
        assert not any(map(word, marks))
        fill()
        return check()
    if (child := os.fork()) == 0:  # It gets none of the stripes that the file covers.
        os._exit(0 if take_back() else 1)
    assert os.waitpid(child, 0)[1] == 0
    return take_back()

def wander(steps):
    first = call("mmap", 0, steps * 4 * MiB, 0, PRIVATE, -1, 0)
    for place in range(first, first + steps * 4 * MiB, 16 * MiB):
        for protection in mmap.PROT_READ, 0:
            call("mmap", place, 16 * MiB, protection, PRIVATE | FIXED, -1, 0)
    return len(open("/proc/self/maps").readlines())

base = call("mmap", 0, size, mmap.PROT_READ | mmap.PROT_WRITE, PRIVATE, -1, 0)
fill()
print("ready", flush=True)
for line in sys.stdin:
    print(eval(line), flush=True)
"""


def start(rig, mib=192):
    program = rig.start([sys.executable, "-c", PROGRAM, mib], limit="8M")
    assert next_line(program) == "ready"
    return program


def descriptors(rig):
    targets = {}
    for link in Path(f"/proc/{rig.pid('host0')}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It has been closed meanwhile.
            targets[int(link.name)] = os.readlink(link)
    return targets


def userfaultfds(rig):
    return sum("[userfaultfd]" in target for target in descriptors(rig).values())


def leave_descriptors(rig, count):
    taken = descriptors(rig)
    limit = [number for number in range(1000) if number not in taken][count]
    resource.prlimit(rig.pid("host0"), resource.RLIMIT_NOFILE, (limit, limit))


def test_only_a_large_process_has_stripes_and_a_new_daemon_takes_them_all(rig):
    small = start(rig, 16)
    assert userfaultfds(rig) == 1
    large = start(rig)
    assert userfaultfds(rig) == 1 + STRIPES
    tell(large, "check()")
    rig.restart("host0")
    assert [next_line(large), ask(large, "check()"), ask(small, "check()")] == ["right"] * 3
    assert userfaultfds(rig) == 1 + STRIPES


def test_a_daemon_that_is_short_of_descriptors_keeps_them_for_other_processes(rig):
    leave_descriptors(rig, 50)
    assert ask(start(rig), "in_child(check)") == "right"
    wait_until(lambda: userfaultfds(rig) == 1)


@pytest.mark.parametrize("step", ["in_child(lambda: in_child(move))", "cover_and_take_back()"])
def test_calls_that_span_stripes(make_rig, step):
    assert ask(start(make_rig(donors=4, donor_mib=1024)), step) == "right"


def test_freed_extents_do_not_use_up_the_mappings(rig):
    program = start(rig)
    assert int(ask(program, "wander(4096)")) < 1500
    assert ask(program, "check()") == "right"


def test_the_daemon_dies_between_the_reports_of_one_fork(rig):
    program = start(rig)
    leave_descriptors(rig, 16)
    tell(program, "in_child(check)")
    wait_until(lambda: userfaultfds(rig) > STRIPES, what="the first reports")
    assert userfaultfds(rig) < 2 * STRIPES
    rig.restart("host0")
    assert next_line(program) == "right"
    assert rig.logs()["host0"].count("resuming a fork") == 1


def test_the_daemon_dies_at_any_moment_of_forks(make_rig):
    rig = make_rig(donors=4, donor_mib=2048)
    program = start(rig)
    dice = random.Random(1)
    for _ in range(6):
        tell(program, "in_child(check)")
        time.sleep(dice.uniform(0, 0.02))
        rig.restart("host0")
        assert next_line(program) == "right"
        rig.await_health()
