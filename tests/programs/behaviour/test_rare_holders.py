"""Ways to part a page from its holder, or to misplace one, that take a rare machine or a rare moment."""

import errno
import os
from pathlib import Path

import pytest

from local_cluster import BUILD, FARFENCE, execute, farfence, of_each_thread, wait_until, waits_for_a_page
from machines import KCMP, faking
from test_held_pages_after_fork import MOVER, SHARE_MEMORY, python
from test_loaded_code import compile_c

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def test_a_daemon_without_kcmp_knows_a_child_with_the_same_memory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("c")
    try:
        execute([*faking(KCMP, error=errno.EPERM), FARFENCE, "up", "--dir", directory, "--cache=16M",
                 "--donor-size=256M"])
        mover = python(MOVER.format(held=True, steps=SHARE_MEMORY))
        assert farfence("run", "--dir", directory, "--limit=8M", "--attach=at-once", "--", *mover).stdout == "True\n"
    finally:
        farfence("down", "--dir", directory, check=False)


# A child changes a page that it has shared, has a pipe hold it, and forks, all while its parent moves that page.
FORKING_CHILD = """
block, start = map_far(4096, 7)
moved, tell = os.pipe()
if os.fork() == 0:
    input()
    frame = hold(start)
    fork_stopped()
    print("forked", flush=True)
    os.read(moved, 1)
    print("kept" if frame_of(start) == frame else "parted", flush=True)
    os._exit(0)
libc.mremap(ctypes.c_void_p(start), 4096, 4096, 3, ctypes.c_void_p(_))
os.write(tell, b".")
os.wait()
"""
PROCESS_VM_READV = 310


@pytest.mark.known_bug("mremap-after-fork-loses-a-read", shows="parted")
def test_a_child_that_forks_just_as_it_is_given_a_copy(cluster):
    """A tracer stands for whatever keeps the daemon's thread from running between its look and its read."""
    daemon = cluster.pid("host0")
    tracer = cluster.spawn(["strace", "-qqf", "-o", os.devnull, "-etrace=process_vm_readv",
                            "-einject=process_vm_readv:delay_enter=600s", "-p", daemon])
    traced, reading = f"TracerPid:\t{tracer.pid}", f"{PROCESS_VM_READV} "
    wait_until(lambda: all(traced in text for text in of_each_thread(daemon, "status").values()), what="the tracer")
    program = cluster.start(python(FORKING_CHILD), limit="32M", attach="at-once")
    wait_until(lambda: any(call.startswith(reading) for call in of_each_thread(daemon, "syscall").values()),
               what="the daemon's read")
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "forked\n"
    tracer.kill()
    answer = program.stdout.readline()
    assert answer == "kept\n", answer


@pytest.mark.known_bug("swap-hides-a-held-page", shows="it passed for free")
@pytest.mark.guest("6.12", cores=2)
def test_a_held_page_that_is_swapped_out_and_in_during_the_test():
    execute(["sh", "-ec", "mkswap /dev/vda; swapon /dev/vda"])
    execute([BUILD / "tests/client_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*SwappedOutAndIn*"])


# Puts a page that it has only read into a pipe, reads other memory, changes the page, and prints what the pipe has.
LIBRARY_SPLICER = """
#define _GNU_SOURCE
#include <farfence.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
enum { PAGE = 4096, PAGES = 4096 };
static volatile char* far;
static void press(void) {
  for (int i = 0; i < PAGES; ++i) far[random() % (PAGES / 2) * PAGE];
}
int main(void) {
  int ends[2];
  if (farfence_attach(&(farfence_options){.limit_bytes = 2 << 20}) || farfence_allocate(PAGES * PAGE, (void**)&far))
    return 2;
  memset((char*)far, 'o', PAGES * PAGE);
  char* page = (char*)far + PAGES / 4 * 3 * PAGE;
  while (farfence_is_resident(page)) press();
  if (pipe(ends) || vmsplice(ends[1], &(struct iovec){page, 1}, 1, 0) != 1) return 2;
  for (int round = 0; round < 10 && farfence_is_resident(page); ++round) press();
  *page = 'n';
  char seen = 0;
  puts(read(ends[0], &seen, 1) == 1 && seen == 'n' ? "new" : "old");
}"""


@pytest.mark.known_bug("spliced-page-misses-a-write", shows="has the old contents")
def test_with_the_library_alone_a_page_in_a_pipe_takes_a_later_write_with_it(cluster, tmp_path):
    include = Path(__file__).parents[3] / "include"
    program = compile_c(tmp_path / "program", LIBRARY_SPLICER, f"-I{include}", BUILD / "lib/libfarfence.a",
                        "-lstdc++")
    sent = execute([program], env=cluster.env()).stdout.strip()
    assert sent == "new", f"the pipe has the {sent} contents"


# Two threads wait for far pages, and a mapping with the program's own userfaultfd takes the place of the first.
# That call never ends, since nobody reads its report.
REPLACER = """
#define _GNU_SOURCE
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { PAGE = 4096, BYTES = 16 << 20, RW = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };
enum { MODES = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP };
static char* pages[2];
static pthread_barrier_t turn;
static void* touch(void* page) {
  pthread_barrier_wait(&turn);
  return (void*)(long)**(volatile char**)page;
}
static char* first_absent(char* page) {
  for (unsigned char mapped; mincore(page, PAGE, &mapped) == 0 && mapped;) page += PAGE;
  return page;
}
int main(void) {
  char line[64], *local = mmap(0, PAGE, RW, PRIVATE | MAP_STACK, -1, 0);
  int own = syscall(SYS_userfaultfd, 0);
  if (ioctl(own, UFFDIO_API, &(struct uffdio_api){UFFD_API, UFFD_FEATURE_EVENT_REMAP}) ||
      ioctl(own, UFFDIO_REGISTER, &(struct uffdio_register){{(size_t)local, PAGE}, MODES}))
    return 2;
  pthread_barrier_init(&turn, 0, 3);
  for (int i = 0; i < 2; ++i) pthread_create(&(pthread_t){0}, 0, touch, &pages[i]);
  char* far = memset(mmap(0, BYTES, RW, PRIVATE, -1, 0), 7, BYTES);
  pages[0] = first_absent(far + BYTES / 4);
  pages[1] = first_absent(pages[0] + 64 * PAGE);
  if (write(1, line, sprintf(line, "%p %p\\n", pages[0], pages[1])) < 0 || read(0, line, 1) != 1) return 2;
  pthread_barrier_wait(&turn);
  if (read(0, line, 1) == 1) mremap(local, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, pages[0]);
}"""


def test_no_far_page_lands_in_a_mapping_that_the_program_serves_itself(make_cluster, tmp_path):
    cluster = make_cluster(donors=2, cache="16M")
    program = cluster.start([compile_c(tmp_path / "program", REPLACER, "-pthread")], limit="2M", wait="sleep")
    replaced, other = (int(word, 16) for word in program.stdout.readline().split())
    process = Path(f"/proc/{program.pid}")

    def is_mapped(address):
        with open(process / "pagemap", "rb", buffering=0) as pagemap:
            return os.pread(pagemap.fileno(), 8, address >> 9)[7] >> 7

    for donor in ("donor0", "donor1"):
        cluster.pause(donor)
    print(file=program.stdin, flush=True)
    wait_until(lambda: sum(map(waits_for_a_page, os.listdir(process / "task"))) == 2, what="both reads")
    print(file=program.stdin, flush=True)
    wait_until(lambda: f"{replaced:x}-{replaced + 4096:x} " in (process / "maps").read_text(), what="the move")
    for donor in ("donor0", "donor1"):
        cluster.resume(donor)
    wait_until(lambda: is_mapped(other), what="the other page")
    cluster.wait_for(lambda status: all(donor["state"] == "up" for donor in status["donors"]))
    assert not is_mapped(replaced), "the far page has landed there"
