"""Large calls go in many steps, between which other threads' pages come and go, and the daemon may die."""

import sys

from runs import ask, next_line

# One thread keeps raising a count on page after page, so at any instant the counts form a known pattern.
# Another reads pages that have long been away.
PROGRAM = """
import ctypes, itertools, mmap, os, random, signal, sys, threading, time

def region(mib, stride):
    memory = mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE)
    start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    return memory, range(start, start + len(memory), stride)

def load(address):
    value = ctypes.c_long()
    ctypes.memmove(ctypes.byref(value), address, 8)  # Other threads run meanwhile.
    return value.value

def store(address, value):
    ctypes.memmove(address, ctypes.byref(ctypes.c_long(value)), 8)

def count():
    for lap in itertools.count(1):
        for address in counts:
            assert load(address) == lap - 1
            store(address, lap)

def read_while_forking():
    while forking.wait():
        assert load(address := random.choice(marks)) == address
        time.sleep(0.0002)

def is_right():
    laps = list(map(load, counts))
    return laps == sorted(laps, reverse=True) and laps[0] - laps[-1] <= 1 and all(load(at) == at for at in marks)

def fork(victim=0):
    forking.set()
    if (child := os.fork()) == 0:
        os._exit(0 if is_right() else 1)
    if victim:
        os.kill(victim, signal.SIGKILL)
        print("killed", flush=True)
    forking.clear()
    return os.waitpid(child, 0)[1], threading.active_count()

(counted, counts), (marked, marks) = region(int(sys.argv[1]), int(sys.argv[2])), region(1024, 1 << 20)
for address in marks:
    store(address, address)
for address in counts:
    store(address, 0)
forking = threading.Event()
for work in count, read_while_forking:
    threading.Thread(target=work, daemon=True).start()
print("ready", flush=True)
for line in sys.stdin:
    print(eval(line), flush=True)
"""
ALL_RIGHT = "(0, 3)"


def start(make_rig, mib, stride, limit):
    rig = make_rig(donors=4, donor_mib=8192, cache="256M")
    program = rig.start([sys.executable, "-c", PROGRAM, mib, stride], limit=limit)
    assert next_line(program) == "ready"
    return rig, program


def test_a_large_fork_beside_a_writer_gives_the_memory_of_one_instant(make_rig):
    _, program = start(make_rig, 1024, 1 << 17, limit="12M")
    assert [ask(program, "fork()") for _ in range(3)] == [ALL_RIGHT] * 3


def test_the_daemon_dies_before_it_has_entered_a_childs_pages(make_rig):
    rig, program = start(make_rig, 128, 1 << 12, limit="256M")
    rig.expect_takeover("host0")
    assert ask(program, f"fork({rig.pid('host0')})") == "killed"
    assert next_line(program) == ALL_RIGHT
