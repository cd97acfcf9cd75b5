"""A page that the kernel holds stays the program's after a fork, and all other pages can still leave."""

import os
import sys

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import execute
from test_loaded_code import compile_c

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache="64M", donor_size="1G")


HELPERS = """
import ctypes, mmap, os, random, signal, sys, time
libc = ctypes.CDLL(None)
def map_far(size, fill=None):
    block = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    start = ctypes.addressof(ctypes.c_char.from_buffer(block))
    if fill is not None:
        ctypes.memset(start, fill, size)
    return block, start
def frame_of(address):
    with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
        while (entry := int.from_bytes(os.pread(pagemap.fileno(), 8, address >> 9), "little")) >> 63 == 0:
            ctypes.string_at(address, 1)  # It is away while it is tested.
    return entry & (2**55 - 1)
def hold(address):
    ctypes.memset(address, 7, 1)
    assert libc.vmsplice(os.pipe()[1], (ctypes.c_size_t * 2)(address, 4096), 1, 0) == 4096
    return frame_of(address)
def count_mapped(start, size):
    mapped = (ctypes.c_ubyte * (size >> 12))()
    assert libc.mincore(ctypes.c_void_p(start), size, mapped) == 0
    return sum(mapped)
def fork_stopped():
    if (child := os.fork()) == 0:
        libc.prctl(1, signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGSTOP)
        os._exit(0)
    os.waitpid(child, os.WUNTRACED)
    return child
def end(child):
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
other, _ = map_far(32 << 20)
def press(rounds=2):
    for _round in range(rounds):
        for offset in random.sample(range(0, len(other), 4096), 4096) * 2:
            other[offset] = 1
def press_out(start, size, most):
    while count_mapped(start, size) > most:
        press(1)
"""


def python(script):
    return [sys.executable, "-c", HELPERS + script]


# A pipe stands for a direct read. The kernel cannot give a held page another frame, so only a loss changes that.
HOLDER = """
size = 2 << 20
block, start = map_far(size, 7)
held = range(start, start + size, 1 << 16)
frames = [hold(page) for page in held]
child = fork_stopped()
{steps}
print([frame_of(page) for page in held] == frames and block[:] == bytes([7]) * size)
"""
PROTECT = "assert libc.mprotect(ctypes.c_void_p(start), size, mmap.PROT_READ) == 0"
PRESS_OUT = "press_out(start, size, 128)"


@pytest.mark.parametrize("steps", [
    "press()",
    PROTECT,
    f"end(child); {PRESS_OUT}",
    f"end(child); {PROTECT}; {PRESS_OUT}",
    f"press(); end(child); {PRESS_OUT}",
    f"press(); end(fork_stopped()); end(child); {PRESS_OUT}",
], ids=["beside the child", "protected beside it", "after it", "protected after it", "beside and after", "two forks"])
def test_a_held_page_stays(cluster, steps):
    assert cluster.run(python(HOLDER.format(steps=steps)), limit="8M", attach="at-once").stdout == "True\n"


def test_in_a_child_that_has_forked_in_its_turn(cluster):
    script = "if os.fork(): sys.exit(os.wait()[1])" + HOLDER.format(steps=f"press(); end(child); {PRESS_OUT}")
    assert cluster.run(python(script), limit="16M", attach="at-once").stdout == "True\n"


@pytest.mark.parametrize("before", ["pass", "press()"], ids=["at once", "after it was chosen"])
def test_under_the_next_daemon(cluster, before):
    steps = f"{before}; input('forked\\n'); press(); end(child); {PRESS_OUT}"
    holder = cluster.start(python(HOLDER.format(steps=steps)), limit="8M", attach="at-once")
    assert holder.stdout.readline() == "forked\n"
    cluster.restart("host0")
    print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "True\n"


# Its whole quota is shared with a child that gives up nothing, and is over its headroom. Prints the pages that stay.
BUSY_PARENT = """
size = 24 << 20
block, start = map_far(size, 7)
child = fork_stopped()
press(3)
block[::4096] = bytes([8]) * (size >> 12)
print(count_mapped(start, size) + count_mapped(_, len(other)))
end(child)
press_out(start, size, size >> 13)
assert block[:] == (bytes([8]) + bytes([7]) * 4095) * (size >> 12)
"""


def test_a_parent_goes_on_beside_a_stopped_child_and_its_copies_count(cluster):
    assert int(cluster.run(python(BUSY_PARENT), limit="32M", attach="at-once").stdout) <= (32 << 8)


# Each worker forks a helper, and then has other work. So has the parent, which shares the same pages.
WORKERS = """
size = 8 << 20
block, start = map_far(size, 7)
for _worker in range(3):
    if os.fork() == 0:
        end(fork_stopped())
        break
press_out(start, size, size >> 14)
assert block[:] == bytes([7]) * size
try:
    while True:
        assert os.wait()[1] == 0
except ChildProcessError:
    print("left", flush=True)
"""


def test_what_workers_have_inherited_leaves_them_all(cluster):
    assert cluster.run(python(WORKERS), limit="16M", attach="at-once").stdout == "left\n" * 4


# Prints the most pages that it ever had.
FORKER = """
most = 0
for _round in range(30):
    child = fork_stopped()
    for offset in random.sample(range(0, len(other), 4096), 1024):
        other[offset] = 1
    most = max(most, count_mapped(_, len(other)))
    end(child)
print(most)
"""


def test_one_child_after_another_keeps_no_more_than_one_does(cluster):
    assert int(cluster.run(python(FORKER), limit="8M", attach="at-once").stdout) <= (20 << 8)


MOVER = """
size = 1 << 20
block, start = map_far(size, 7)
_, destination = map_far(size)
frame = hold(start) if {held} else None
child = fork_stopped()
{steps}
libc.mremap.restype = ctypes.c_long
if libc.mremap(ctypes.c_void_p(start), size, size, 3, ctypes.c_void_p(destination)) != -1:
    start = destination
assert ctypes.string_at(start, size) == bytes([7]) * size
print(frame_of(start) == frame if frame else start == destination, flush=True)
os._exit(0)
"""
# As vfork and posix_spawn do, for a moment.
SHARE_MEMORY = """
_, stack = map_far(size)
assert libc.clone(libc.sleep, ctypes.c_void_p(stack + size), 0x100, 3) > 0
"""


@pytest.mark.parametrize("held, steps", [
    pytest.param(False, "", id="free beside the child"),
    pytest.param(False, "press()", id="free and chosen beside it"),
    pytest.param(False, "end(child)", id="free after it"),
    pytest.param(True, "end(child)", id="held after it"),
    pytest.param(True, "", id="held beside it"),
    pytest.param(True, "press(); fork_stopped()", id="held and chosen beside two"),
    pytest.param(True, SHARE_MEMORY, id="held beside it and one with the same memory"),
    pytest.param(False, "if os.fork(): os._exit(os.wait()[1])\nend(fork_stopped())", id="free in a child that forks"),
])
def test_mremap_moves_free_pages_and_parts_none_from_its_holder(cluster, held, steps):
    argv = python(MOVER.format(held=held, steps=steps))
    assert execute(argv).stdout == "True\n"
    assert cluster.run(argv, limit="8M", attach="at-once").stdout == "True\n", "the page was left behind"


GROWER = """
size = {mib} << 20
block, start = map_far(size, 7)
libc.mmap(ctypes.c_void_p(start + size), 4096, 0, 0x100022, -1, 0)  # So that it cannot grow in place.
ready, tell = os.pipe()
until_end, keep = os.pipe()
if os.fork() == 0:
    os.close(keep)
    os.write(tell, b".")
    {child}
    os.read(until_end, 1)
    os._exit(block.find(bytes([0])) != -1)
os.read(ready, 1)
block.resize(4 * size)
os.close(keep)
print(block.find(bytes([0])) == size and os.wait()[1] == 0)
"""
FORKS_ON = "any(time.sleep(0.002 * turn) or os.fork() == 0 for turn in range(12))"
ENDS_FIRST_THREAD = "import _thread; _thread.start_new_thread(lambda: os._exit(len(os.read(until_end, 1))), ()); " \
    "libc.syscall(60, 0)"


@pytest.mark.parametrize("child", [FORKS_ON, ENDS_FIRST_THREAD], ids=["forks", "ends its first thread"])
def test_a_mapping_grows_while_a_child(make_cluster, child):
    cluster = make_cluster(cache="256M", donor_size="2G")
    assert cluster.run(python(GROWER.format(mib=8, child=child)), attach="at-once").stdout == "True\n"


def test_a_mapping_grows_beside_a_child_in_a_cgroup_that_cannot_hold_it_twice(make_cluster):
    cluster = make_cluster(cache="256M", donor_size="2G")
    with made_or_skipped(MemoryCgroup, 80) as cgroup:
        argv = cluster.prefix(attach="at-once") + python(GROWER.format(mib=32, child=""))
        assert execute(argv, preexec_fn=cgroup.enter).stdout == "True\n"
        assert cgroup.kills() == 0


BESIDE_STOPPED = """
size = 32 << 20
block, start = map_far(size, 7)
children = [fork_stopped() for _child in range(4)]
libc.mremap.restype = ctypes.c_long
print("refused" if libc.mremap(ctypes.c_void_p(start), size, 2 * size, 1) == -1 else "grown", flush=True)
os._exit(0)
"""


@pytest.mark.known_bug("mremap-beside-a-child-is-refused", shows="refused", depends_on_timing=True)
def test_a_mapping_grows_beside_stopped_children_in_a_full_cgroup(make_cluster):
    cluster = make_cluster(cache="256M", donor_size="2G")
    with made_or_skipped(MemoryCgroup, 128) as cgroup:
        answer = execute(cluster.prefix(attach="at-once") + python(BESIDE_STOPPED), preexec_fn=cgroup.enter).stdout
    assert answer == "grown\n", answer


# The mapping is made while the process is small. Half of it has only been read.
EARLY_MOVER = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
enum { BYTES = 1 << 20 };
int main(int argc, char** argv) {
  char* early = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int ends[2], child;
  memset(early, 7, BYTES / 2);
  if (pipe(ends) || memchr(early + BYTES / 2, 7, BYTES / 2)) return 2;
  if (argc > 1 && !strcmp(argv[1], "held") && vmsplice(ends[1], &(struct iovec){early, 1}, 1, 0) != 1) return 2;
  if ((child = fork()) == 0) {
    if (argc > 1 && !strcmp(argv[1], "hidden")) mprotect(early, BYTES, PROT_NONE);
    if (write(ends[1], "", 1) == 1) pause();
    return 2;
  }
  if (argc > 1 && !strcmp(argv[1], "hidden") && read(ends[0], &(char){0}, 1) != 1) return 2;
  char* grown = mremap(early, BYTES, 64 * BYTES, MREMAP_MAYMOVE);
  puts(grown == MAP_FAILED ? "refused" : *grown == 7 ? "copied" : "wrong");
  return kill(child, SIGKILL);
}"""


def test_an_early_mapping_grows_beside_a_child_unless_it_is_held(cluster, tmp_path):
    program = compile_c(tmp_path / "program", EARLY_MOVER)
    assert cluster.run([program], attach=None).stdout == "copied\n"
    assert cluster.run([program, "held"], attach=None).stdout == "refused\n"


def test_through_kills_of_both_daemons(cluster):
    steps = """end(child)
print(flush=True)
while not select.select([sys.stdin], [], [], 0)[0]:
    child = fork_stopped()
    press(1)
    libc.mremap(ctypes.c_void_p(start), size, 2 * size, 1)  # It is refused.
    end(child)"""
    holder = cluster.start(python("import select" + HOLDER.format(steps=steps)), limit="8M", attach="at-once")
    assert holder.stdout.readline()
    for node in ["host0", "donor0", "host0", "host0"]:
        cluster.restart(node)
    print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "True\n"


def test_it_grows_too_if_the_child_cannot_read_it(cluster, tmp_path):
    argv = [compile_c(tmp_path / "program", EARLY_MOVER), "hidden"]
    assert execute(argv).stdout == "copied\n"
    answer = cluster.run(argv, attach=None).stdout
    assert answer == "copied\n", answer
