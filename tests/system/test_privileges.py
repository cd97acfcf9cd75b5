"""farfence's thread keeps no privilege that the program has given up."""

import os
import re
import sys

import pytest

from local_cluster import evictors_of, execute, of_each_thread, wait_until
from test_library import python

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

START_A_THREAD = "import threading, time; threading.Thread(target=time.sleep, args=[99], daemon=True).start()\n"
DROP_ROOT = "os.setgroups([]); os.setgid(4101); os.setuid(4101)"
DROP_CAPABILITIES = "assert libc.capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)()) == 0"
KEEP_CAPABILITIES = "libc.prctl(8, 1, 0, 0, 0); "
PF_EXITING = 4
CHANGES = {
    "setuid": DROP_ROOT,
    "beside a thread": START_A_THREAD + DROP_ROOT,
    "in two steps": "os.setgroups([]); os.setresuid(4102, 4102, 0); os.seteuid(0); os.setregid(4101, 4101); "
                    "os.setreuid(4101, 4101)",
    "by syscall": "os.setgroups([]); libc.syscall(119, 4101, 4101, 4101); libc.syscall(117, 4101, 4101, 4101)",
    "capset": "os.setgroups([]); " + DROP_CAPABILITIES,
    "setuid, then capset": KEEP_CAPABILITIES + DROP_ROOT + "; " + DROP_CAPABILITIES,
    "after chroot": "os.chroot('/usr'); " + DROP_ROOT,
}


def privileges(pid):
    """Of each thread that can still run an instruction. One that has been joined is listed for a moment more."""
    fields = ("Uid:", "Gid:", "Groups:", "CapPrm:", "CapEff:", "CapAmb:")
    exiting = {thread for thread, stat in of_each_thread(pid, "stat").items()
               if int(stat.rpartition(")")[2].split()[6]) & PF_EXITING}
    return {tuple(line for line in status.splitlines() if line.startswith(fields))
            for thread, status in of_each_thread(pid, "status").items() if thread not in exiting}


def start(cluster, prefix, change):
    program = cluster.spawn(["setpriv", "--groups=4100", *prefix, *python(f"""
libc = ctypes.CDLL(None)
{change}
libc.prctl(4, 1, 0, 0, 0)  # PR_SET_DUMPABLE
print("changed")
input()
memory[::4096] = marks[::-1]
print(memory[::4096] == marks[::-1], libc.prctl(3, 0, 0, 0, 0))
""")], env=cluster.env())
    assert program.stdout.readline() == "changed\n"
    return program


def assert_it_pages_and_may_still_dump_core(program):
    assert program.communicate("\n", timeout=60)[0] == "True 1\n"


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_in_a_run_it_has_followed_when_the_call_returns(cluster, change):
    program = start(cluster, cluster.prefix(), change)
    assert len(privileges(program.pid)) == 1, privileges(program.pid)
    assert_it_pages_and_may_still_dump_core(program)


@pytest.mark.parametrize("change", ["os.seteuid(4101)", "os.setegid(4101)",
                                    "os.seteuid(4102); os.seteuid(0); os.setegid(4101); os.seteuid(4101)"])
def test_so_it_has_after_a_change_of_effective_ids(cluster, change):
    program = start(cluster, cluster.prefix(), change)
    assert len({(users, groups) for users, groups, *_ in privileges(program.pid)}) == 1
    assert_it_pages_and_may_still_dump_core(program)


@pytest.mark.parametrize("change", ["setuid", "capset", "after chroot"])
def test_with_the_library_alone_it_follows_by_itself(cluster, change):
    program = start(cluster, [], CHANGES[change])
    wait_until(lambda: len(privileges(program.pid)) == 1, timeout=10, what="the evictor to follow")
    cluster.restart("host0")
    assert_it_pages_and_may_still_dump_core(program)


def evictor_of(program):
    return evictors_of(program.pid)[0]


def await_status(thread, *patterns):
    wait_until(lambda: all(re.search(pattern, (thread / "status").read_text(), re.M) for pattern in patterns),
               timeout=10, what="the evictor to follow")


UNPRIVILEGED = [r"^Uid:(\t4101){4}$", r"^Gid:(\t4101){4}$", r"^Groups:\s*$", r"^CapPrm:\t0+$"]


@pytest.mark.parametrize("groups", [[], [4102]], ids=["dropped", "replaced"])
def test_it_gives_up_supplementary_groups(cluster, groups):
    await_status(evictor_of(start(cluster, [], f"os.setgroups({groups})")), r"^Groups:\s*$")


def test_it_follows_after_the_first_thread_has_ended(cluster):
    program = cluster.spawn(["setpriv", "--groups=4100", *python(f"""
import threading, time
def serve():
    while "zombie" not in open("/proc/self/status").read():
        time.sleep(0.01)
    {DROP_ROOT}
    print("changed")
    input()
threading.Thread(target=serve).start()
ctypes.CDLL(None).pthread_exit(None)
""")], env=cluster.env())
    assert program.stdout.readline() == "changed\n"
    await_status(evictor_of(program), *UNPRIVILEGED)


def test_it_follows_a_change_that_comes_while_it_looks(cluster):
    program = start(cluster, [], f"print('changed'); input(); {DROP_ROOT}")
    evictor = evictor_of(program)
    # The delay stands for a preemption.
    tracer = cluster.spawn(["strace", "-o", os.devnull, "-p", evictor.name, "-e", "inject=pread64:delay_exit=1s"])

    def has_just_read_a_status():
        number, *arguments = (evictor / "syscall").read_text().split()
        return number == "17" and (evictor / "fd" / str(int(arguments[0], 16))).readlink().name == "status"

    wait_until(has_just_read_a_status)
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "changed\n"
    tracer.kill()
    await_status(evictor, *UNPRIVILEGED)


def test_a_program_that_has_lowered_its_effective_group_can_start_another(cluster):
    script = "import os; os.setegid(4101); os.execv('/bin/sh', ['sh', '-pc', 'id -g | cat'])"
    result = execute([*cluster.prefix(attach="at-once"), sys.executable, "-c", script])
    assert result.stdout == "4101\n" and "stays local" in result.stderr


def test_it_may_not_where_that_could_raise_the_group_again(cluster):
    script = "import os; os.setegid(4101); os.execv('/bin/true', ['true'])"
    result = execute([*cluster.prefix(attach="at-once"), "setpriv", "--no-new-privs", sys.executable, "-c", script],
                     check=False)
    assert result.returncode == 1 and "real and effective ids differ" in result.stderr
