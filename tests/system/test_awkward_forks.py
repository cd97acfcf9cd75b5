"""Both sides of a fork live, in circumstances where they would natively."""

import os
import signal
import sys
import time
from pathlib import Path

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import execute, wait_until

FROM_A_SMALL_STACK = """
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>
static int status = -1;
static void* work(void* unused) {
  if (fork() == 0) _exit(0);
  wait(&status);
  return unused;
}
int main(void) {
  pthread_attr_t attributes;
  pthread_t thread;
  return pthread_attr_init(&attributes) || pthread_attr_setstacksize(&attributes, 16384) ||
         pthread_create(&thread, &attributes, work, 0) || pthread_join(thread, 0) || status;
}"""
# Prints whether a mutex that a thread waits for is write-protected, once a fork has done that to other changed pages.
BESIDE_A_WAITING_THREAD = """
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
static int is_protected(void* address) {
  unsigned long entry = 0;
  pread(open("/proc/self/pagemap", O_RDONLY), &entry, 8, (unsigned long)address / 4096 * 8);
  return entry >> 57 & 1;
}
static void* lock(void* mutex) { return (void*)(long)pthread_mutex_lock(mutex); }
int main(void) {
  alarm(120);
  pthread_mutex_t* mutex = malloc(62 << 20);
  char* other = (char*)mutex + (1 << 20);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  for (int index = 1; index <= 100; ++index) {  // Further pages that stay, on both sides of the others.
    pthread_mutex_t* held = (void*)((char*)mutex + index * 8192 + index % 2 * (61 << 20));
    pthread_mutex_init(held, &kind);
    lock(held);
  }
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(mutex, &kind);
  lock(mutex);
  pthread_create(&(pthread_t){0}, 0, lock, mutex);
  while (*(volatile int*)mutex > 0) usleep(1000);
  for (pid_t child = 0; child == 0 || !is_protected(other);) {  // Until it has too much in the cache to hold twice.
    if (child > 0 && kill(child, SIGKILL) == 0) wait(0);
    memset(other, 1, 60 << 20);
    ++*(volatile char*)other;
    if ((child = fork()) == 0) close(1), pause();
  }
  printf("%d\\n", is_protected(mutex));
}"""
UNTIL_TOLD = """
import os, select
heap = bytes(16 << 20)
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    os.waitpid(os.fork() or os._exit(0), 0)
print("done")
"""


def test_from_the_smallest_stack(cluster, tmp_path):
    execute(["gcc", "-o", tmp_path / "program", "-Wl,-z,now", "-xc", "-"], input=FROM_A_SMALL_STACK)
    cluster.run([tmp_path / "program"])


def test_in_a_cgroup_the_kernel_can_still_write_to_a_contended_mutex(make_cluster, tmp_path):
    """Or else it gives EFAULT, and glibc aborts the parent."""
    execute(["gcc", "-o", tmp_path / "program", "-xc", "-"], input=BESIDE_A_WAITING_THREAD)
    cluster = make_cluster(cache="256M", donor_size="1G")
    with made_or_skipped(MemoryCgroup, 90) as cgroup:
        program = cluster.spawn([*cluster.prefix(), tmp_path / "program"], preexec_fn=cgroup.enter)
        answer = program.stdout.readline()
        os.killpg(program.pid, signal.SIGKILL)
    assert answer == "0\n"


def test_when_its_job_is_stopped_and_continued_while_the_daemon_is_away(cluster):
    program = cluster.start([sys.executable, "-c", UNTIL_TOLD])
    program.stdout.readline()

    def pause_catches_it():
        cluster.resume("host0")
        time.sleep(0.01)
        for _ in range(100_000):  # The moment is short, so pausing aims at it.
            if is_in_clone():
                break
        cluster.pause("host0")
        time.sleep(0.01)
        return is_in_clone()

    def is_in_clone():
        return "event_wait" in Path(f"/proc/{program.pid}/wchan").read_text()

    wait_until(pause_catches_it, 200)
    os.killpg(program.pid, signal.SIGSTOP)
    os.killpg(program.pid, signal.SIGCONT)
    cluster.resume("host0")
    assert program.communicate("\n", timeout=30)[0] == "done\n"
