"""Mappings that Linux grants, and for which the arena finds no place."""

import select
import subprocess

import pytest

from local_cluster import Cluster, execute
from test_cases import MAX_MAP_COUNT
from test_loaded_code import compile_c

PROGRAM = """
#define _GNU_SOURCE
#include <sys/mman.h>
enum { MIB = 1 << 20, WRITABLE = PROT_READ | PROT_WRITE };
char* reserve(long mib) { return mmap(0, mib * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
void* attempt(void) { %s }
int main(void) { return attempt() == MAP_FAILED; }"""
LOCAL_PIECES = pytest.mark.known_bug("mremap-refuses-local-pieces", shows="was refused")


@pytest.mark.parametrize("steps", [
    pytest.param("reserve(32 << 10); return reserve(MIB);", id="a vast reservation after a large one",
                 marks=pytest.mark.known_bug("chromium-cannot-start", shows="was refused")),
    pytest.param("""char* place = reserve(16);
                    mmap(place, MIB, WRITABLE, MAP_SHARED | MAP_FIXED, memfd_create("data", 0), 0);
                    munmap(place + MIB, 15 * MIB);
                    return mremap(place, MIB, 2 * MIB, 0);""", id="a file grows in place"),
    pytest.param("""char* place = reserve(16);
                    mprotect(place, MIB, WRITABLE | PROT_EXEC);
                    mprotect(place, 16 * MIB, WRITABLE);
                    return mremap(place, 16 * MIB, 32 * MIB, MREMAP_MAYMOVE);""", id="what was once code grows",
                 marks=LOCAL_PIECES)])
def test_it_is_granted_as_natively(cluster, tmp_path, steps):
    program = compile_c(tmp_path / "program", PROGRAM % steps)
    execute([program])
    assert cluster.run([program], check=False).returncode != 1, "it was refused"


# The rival uses up the mappings by inline calls, while the move waits for the daemon.
MOVER = """
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
enum { BYTES = 1 << 20, WRITABLE = PROT_READ | PROT_WRITE, LOCAL = MAP_SHARED | MAP_ANONYMOUS };
volatile int moving;
void* rival(void* unused) {
  while (!moving) usleep(1000);
  usleep(500000);
  for (long result = 0; result >= 0;) {
    register long flags asm("r10") = LOCAL, file asm("r8") = -1, offset asm("r9") = 0;
    asm volatile("syscall" : "=a"(result) : "0"(9L), "D"(0L), "S"(4096L), "d"(0L), "r"(flags), "r"(file), "r"(offset)
                 : "rcx", "r11", "memory");
  }
  return (void*)write(1, "\\n", 1);
}
int main(void) {
  pthread_t thread;
  char *far = mmap(0, 64 * BYTES, WRITABLE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), byte;
  char* local = mmap(0, BYTES, WRITABLE, LOCAL, -1, 0);
  *far = 1;
  if (pthread_create(&thread, 0, rival, 0) || write(1, "\\n", 1) < 0 || read(0, &byte, 1) < 0) return 2;
  moving = 1;
  if (mremap(local, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, far) != MAP_FAILED) return 0;
  return msync(far, BYTES, MS_ASYNC) != 0 || *far != 1;
}"""


@pytest.mark.skipif(MAX_MAP_COUNT > 65530, reason="the limit has been raised")
def test_a_move_that_runs_out_of_mappings_keeps_its_destination(tmp_path):
    program = compile_c(tmp_path / "program", MOVER)
    with Cluster() as cluster, subprocess.Popen([*cluster.prefix(), program], stdin=subprocess.PIPE,
                                                stdout=subprocess.PIPE) as mover:
        mover.stdout.readline()
        cluster.pause("host0")
        mover.stdin.close()
        select.select([mover.stdout], [], [], 10)
        cluster.resume("host0")
        assert mover.wait(60) != 1, "it lost its destination"
    assert mover.returncode == 0


# While one thread keeps pages leaving, it moves local memory over far memory that is partly in the cache.
REPLACER = """
#define _GNU_SOURCE
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
enum { BYTES = 1 << 20, WRITABLE = PROT_READ | PROT_WRITE, FAR = MAP_PRIVATE | MAP_ANONYMOUS };
void* press(void* other) {
  for (;;) memset(other, 1, 16 * BYTES);
}
int main(void) {
  pthread_t thread;
  char* far = mmap(0, 4 * BYTES, WRITABLE, FAR, -1, 0);
  if (pthread_create(&thread, 0, press, mmap(0, 16 * BYTES, WRITABLE, FAR, -1, 0))) return 2;
  for (int round = 0; round < 100; ++round) {
    char* local = memset(mmap(0, 4 * BYTES, WRITABLE, FAR | MAP_STACK, -1, 0), 7, 4 * BYTES);
    memset(far, 1, 4 * BYTES);
    if (round % 2 != 0 && memchr(far, 7, 4 * BYTES)) return 3;
    if (mremap(local, 4 * BYTES, 4 * BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, far) != far) return 4;
    if (*far != 7 || memcmp(far, far + 1, 4 * BYTES - 1)) return 5;
    if (mmap(far, 4 * BYTES, WRITABLE, FAR | MAP_FIXED, -1, 0) != far || memchr(far, 7, 4 * BYTES)) return 6;
  }
}"""


def test_no_order_for_far_pages_touches_what_has_replaced_them(tmp_path):
    program = compile_c(tmp_path / "program", REPLACER)
    with Cluster() as cluster:
        cluster.run([program], limit="4M", attach="at-once")
