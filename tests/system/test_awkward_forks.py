"""A child of fork lives, in circumstances where it would natively."""

import os
import signal
import sys
import time
from pathlib import Path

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
