"""In a library program, a fork from code that the filter does not know can fall into another thread's."""

import errno
import os
import signal
import sys
import time

import pytest

from local_cluster import BUILD, execute, wait_until

FORKER = BUILD / "tests/programs/inline_forker"
ATTACH = f"""import ctypes, os, resource
assert ctypes.CDLL({str(BUILD / "lib/libfarfence.so")!r}).farfence_attach(None) == 0"""


def test_its_child_reads_no_zeros_if_the_host_daemon_dies_before_killing_it(make_cluster):
    cluster = make_cluster(cache="16M", donor_size="1G")
    fates = []
    for _ in range(10):
        fates.append(execute([FORKER, cluster.pid("host0")], env=cluster.env(), timeout=60).stdout)
        cluster.up()
    assert "zero" not in fates and "BUS" in fates, fates


@pytest.mark.parametrize("change", [
    "libc.unshare(0x20000000)",  # CLONE_NEWPID, after which no thread can be started.
    "libc.unshare(0x20000) or libc.mount(None, b'/', None, 0x44000, None) or libc.umount2(b'/proc', 2)"],
    ids=["into a PID namespace", "without /proc"])
@pytest.mark.parametrize("threads", [0, 1])
def test_a_fork_that_cannot_be_told_from_others_works_only_without_threads(cluster, change, threads):
    script = f"""{ATTACH}
import threading, time
for _ in range({threads}): threading.Thread(target=time.sleep, args=[99], daemon=True).start()
libc = ctypes.CDLL(None)
assert ({change}) == 0
if os.fork() == 0: os._exit(7)
print(os.waitstatus_to_exitcode(os.wait()[1]))"""
    result = execute([sys.executable, "-c", script], check=False, env=cluster.env())
    assert (result.stdout, "cannot fork" in result.stderr) == (("", True) if threads else ("7\n", False))


def test_a_program_forks_after_changing_its_identity(cluster):
    script = f"""{ATTACH}
os.setuid(65534)
print(os.waitstatus_to_exitcode(os.waitpid(os.fork() or os._exit(7), 0)[1]))"""
    assert execute([sys.executable, "-c", script], env=cluster.env()).stdout == "7\n"


def test_a_program_can_be_stopped_in_mid_fork(cluster):
    script = f"""{ATTACH}
import threading
def fork_for_ever():
    while True: os.waitpid(os.fork() or os._exit(0), 0)
threading.Thread(target=fork_for_ever).start()"""
    program = cluster.spawn([sys.executable, "-c", script], env=cluster.env())
    for _ in range(100):
        time.sleep(0.007)
        program.send_signal(signal.SIGSTOP)
        wait_until(lambda: os.waitid(os.P_PID, program.pid, os.WSTOPPED | os.WNOHANG))
        program.send_signal(signal.SIGCONT)


def test_a_usual_fork_at_the_limit_of_processes_fails_as_in_linux(cluster):
    script = f"""{ATTACH}
os.setuid(65534)
resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
try: os.fork()
except OSError as error: print(error.errno)"""
    result = execute([sys.executable, "-c", script], env=cluster.env())
    assert (result.stdout, result.stderr) == (f"{errno.EAGAIN}\n", "")
