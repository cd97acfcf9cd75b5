"""Memory that the program may not read: beside a child, without /proc/PID/mem, and from before paging."""

import os

import pytest

from local_cluster import execute
from test_held_pages_after_fork import python
from test_loaded_code import compile_c

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

MOVER = """
size = 1 << 20
block, start = map_far(size, 7)
def protect(protection):
    assert libc.mprotect(ctypes.c_void_p(start), size, protection) == 0
def fork_idle(first_step=lambda: None):
    if (child := os.fork()) == 0:
        libc.prctl(1, signal.SIGKILL)
        first_step()
        os.kill(os.getpid(), signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)
{steps}
libc.mremap.restype = ctypes.c_long
moved = libc.mremap(ctypes.c_void_p(start), size, size, 3, ctypes.c_void_p(_))
start = start if moved == -1 else moved
protect(mmap.PROT_READ)
assert ctypes.string_at(start, size) == bytes([7]) * size
print("refused" if moved == -1 else "moved", flush=True)
os._exit(0)
"""


@pytest.mark.parametrize("steps", [
    "protect(0); fork_idle()",
    "fork_idle(); protect(0)",
    "assert libc.mlock(ctypes.c_void_p(start), size) == 0; protect(0); fork_idle()",
    "fork_idle(lambda: protect(0))",
    "protect(mmap.PROT_READ); fork_idle(lambda: protect(mmap.PROT_EXEC))",
], ids=["before the fork", "after it", "locked", "in the child", "read-only, and then in the child"])
def test_they_move_beside_a_child(cluster, steps):
    assert cluster.run(python(MOVER.format(steps=steps)), limit="16M", attach="at-once").stdout == "moved\n"


def test_they_move_while_locked_pages_fill_the_quota(make_cluster):
    cluster = make_cluster(cache="256M")
    steps = """
locked = map_far(8 << 20)
assert libc.mlock(ctypes.c_void_p(locked[1]), 8 << 20) == 0
protect(0)"""
    assert cluster.run(python(MOVER.format(steps=steps)), limit="8M", attach="at-once").stdout == "moved\n"


@pytest.mark.known_bug("closed-pages-cannot-always-move", shows="refused")
def test_they_move_in_a_process_that_cannot_read_itself(cluster):
    steps = "os.setuid(65534)\nif os.fork(): os._exit(os.wait()[1] != 0)\nprotect(0)"
    answer = cluster.run(python(MOVER.format(steps=steps)), limit="16M", attach="at-once").stdout
    assert answer == "moved\n", answer


# A worker that cannot read itself closes a table that its helper shares. Prints the table's pages that never leave.
WORKER = """
os.setuid(65534)
if os.fork():
    os._exit(os.wait()[1] != 0)
size = 1 << 20
surroundings, start = map_far(17 * size)
start += 8 * size  # So that reading ahead in other memory brings none of it back.
ctypes.memset(start, 7, size)
helper = fork_stopped()
assert libc.mprotect(ctypes.c_void_p(start), size, 0) == 0
end(helper)
for _round in range(16):
    press(1)
    if (staying := count_mapped(start, size)) == 0:
        break
print(staying)
assert libc.mprotect(ctypes.c_void_p(start), size, mmap.PROT_READ) == 0
assert ctypes.string_at(start, size) == bytes([7]) * size
"""


def test_they_leave_such_a_process_though_a_child_shared_them(cluster):
    assert cluster.run(python(WORKER), limit="16M", attach="at-once").stdout == "0\n"


# Prints how often another thread could read the mapping while it grew, and whether it kept its contents.
EARLY_GROWER = """
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
enum { BYTES = 1 << 18, MAPPINGS = 16 };
static char* _Atomic target;
static _Atomic int tries, reads;
static void* keep_reading(void* unused) {
  for (char byte;; ++tries)
    reads += process_vm_readv(getpid(), &(struct iovec){&byte, 1}, 1, &(struct iovec){target, 1}, 1, 0) > 0;
}
int main(void) {
  char* early[MAPPINGS];
  for (int i = 0; i < MAPPINGS; ++i) {
    early[i] = memset(mmap(0, BYTES + 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, BYTES);
    mprotect(early[i], BYTES, PROT_NONE);
  }
  pthread_create(&(pthread_t){0}, 0, keep_reading, 0);
  for (int i = 0; i < MAPPINGS; ++i) {
    target = early[i];
    for (int before = tries; tries < before + 2;) continue;
    early[i] = mremap(early[i], BYTES, 2 * BYTES, MREMAP_MAYMOVE);
    target = 0;
    for (int before = tries; tries < before + 2;) continue;
  }
  int kept = 1;
  for (int i = 0; i < MAPPINGS; ++i) kept &= mprotect(early[i], BYTES, PROT_READ) == 0 && early[i][BYTES - 1] == 7;
  printf("%d %d\\n", reads, kept);
}"""


def test_an_early_mapping_stays_closed_while_it_grows(cluster, tmp_path):
    argv = [compile_c(tmp_path / "program", EARLY_GROWER, "-pthread")]
    assert execute(argv).stdout == "0 1\n"
    assert cluster.run(argv, attach=None).stdout == "0 1\n"
