"""farfence's thread is no way out of a program's sandbox."""

import errno
import os
import re
import signal
import socket
import sys

import pytest

from local_cluster import BUILD, execute
from test_library import LIBRARY
from test_plugins import WITHOUT_PROC
from test_privileges import DROP_ROOT, START_A_THREAD, UNPRIVILEGED, assert_it_pages_and_may_still_dump_core, \
    await_status, evictor_of, start

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# It may still read the checkout.
AS_A_USER = ["setpriv", "--reuid=4101", "--regid=4101", "--clear-groups", "--inh-caps=+dac_override",
             "--ambient-caps=+dac_override", "--no-new-privs"]
FAKING = BUILD / "tests/programs/faking"
OPEN, IOCTL, SOCKET, KCMP, PIDFD_GET_INFO = 2, 16, 41, 312, 0xC040FF0B
MBIND, LANDLOCK_CREATE_RULESET = 237, 444
FAIL, KILL = 0x50000 | errno.EXDEV, 0x80000000
FOR_ONE_THREAD, FOR_ALL_THREADS = "libc.prctl(22, 2, rules, 0, 0)", "libc.syscall(317, 1, 1, rules)"
LANDLOCK = "assert libc.syscall(446, libc.syscall(444, (1).to_bytes(8, 'little'), 8, 0), 0) == 0"


def forbidding(call, how, verdict=FAIL, result=0):
    return f"""import struct
code = ctypes.create_string_buffer(
    struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, {call}, 6, 0, 0, {verdict}, 6, 0, 0, 0x7fff0000))
rules = struct.pack("HP", 4, ctypes.addressof(code))
assert {how} == {result}
"""


def test_without_proc_it_follows_a_change_of_user(cluster):
    program = start(cluster, WITHOUT_PROC, DROP_ROOT)
    await_status(evictor_of(program), *UNPRIVILEGED)
    assert_it_pages_and_may_still_dump_core(program)


def test_where_it_could_not_the_library_refuses_to_attach(cluster):
    """A filter takes away the question that Linux 6.12 lacks."""
    linux_6_12 = [FAKING, IOCTL, PIDFD_GET_INFO, errno.ENOTTY]
    script = (f"import ctypes; library = ctypes.CDLL({str(LIBRARY)!r}); library.farfence_attach(None);"
              "library.farfence_attach_failure.restype = ctypes.c_char_p; print(library.farfence_attach_failure())")
    result = execute([*WITHOUT_PROC, *linux_6_12, sys.executable, "-c", script], env=cluster.env())
    assert "without /proc" in result.stdout


def result_on_evictor(program, number, first, second):
    """Has the thread make this system call, by the instruction of one that it has just made."""
    commands = ["catch syscall futex", "continue", "delete", "stepi", "set $path = $rsp - 4096",
                "set *(long*)$path = '/'", "set $orig_rax = -1", f"set $rax = {number}", f"set $rdi = {first}",
                f"set $rsi = {second}", "set $rdx = 0", "set $rip = $rip - 2", "stepi", 'printf "gave %d\\n", $rax']
    shown = execute(["gdb", "-nx", "-batch", "--readnever", "-p", evictor_of(program).name,
                     *[f"-ex={command}" for command in commands]]).stdout
    return int(re.search(r"gave (-?\d+)", shown)[1])


@pytest.mark.parametrize("machine, alone", [([], False), ([], True), ([FAKING, KCMP, 0, errno.EPERM], False)],
                         ids=["in a run", "with the library alone", "under a foreign filter"])
def test_it_can_open_no_file_once_the_program_has_landlock_rules(cluster, machine, alone):
    program = start(cluster, machine + AS_A_USER + ([] if alone else cluster.prefix()), LANDLOCK)
    assert result_on_evictor(program, OPEN, "$path", os.O_RDONLY) == -errno.EACCES


def test_the_programs_landlock_rules_are_refused_if_it_can_take_none(cluster):
    """The filter tells its rules from the program's by their size."""
    machine = [FAKING, LANDLOCK_CREATE_RULESET, 24, errno.ENOMEM]
    script = f"import ctypes; libc = ctypes.CDLL(None); {LANDLOCK}"
    result = execute([*machine, *AS_A_USER, *cluster.prefix(), sys.executable, "-c", script], check=False)
    assert "AssertionError" in result.stderr, "the program believes that it is shut in"
    assert "refusing Landlock rules, since farfence's thread could take none" in result.stderr


@pytest.mark.parametrize("steps", [
    pytest.param(forbidding(SOCKET, FOR_ONE_THREAD), id="for itself"),
    pytest.param(forbidding(SOCKET, FOR_ALL_THREADS), id="for all"),
    pytest.param(forbidding(KCMP, FOR_ALL_THREADS) + forbidding(SOCKET, FOR_ALL_THREADS), id="in a second for all"),
    pytest.param(START_A_THREAD + forbidding(SOCKET, FOR_ONE_THREAD), id="beside another thread",
                 marks=pytest.mark.known_bug("evictor-outside-the-sandbox", shows="it has made a socket"))])
def test_it_cannot_make_a_call_that_the_first_thread_has_given_up(cluster, steps):
    program = start(cluster, AS_A_USER + cluster.prefix(), steps)
    assert result_on_evictor(program, SOCKET, int(socket.AF_INET), int(socket.SOCK_DGRAM)) < 0, "it has made a socket"


@pytest.mark.parametrize("between", ["", START_A_THREAD], ids=["at once", "after a thread"])
def test_a_filter_for_all_threads_may_follow_one_for_the_first(cluster, between):
    steps = forbidding(SOCKET, FOR_ONE_THREAD) + between + forbidding(SOCKET, FOR_ALL_THREADS)
    assert_it_pages_and_may_still_dump_core(start(cluster, AS_A_USER + cluster.prefix(), steps))


@pytest.mark.parametrize("user", [[], AS_A_USER], ids=["root", "a user"])
@pytest.mark.parametrize("verdict", [FAIL, KILL], ids=["fails", "kills"])
def test_a_lone_thread_may_forbid_all_threads_a_call_of_paging(cluster, user, verdict):
    steps = forbidding(MBIND, FOR_ALL_THREADS, verdict)
    if verdict == FAIL:
        steps += f"ctypes.CDLL(None, use_errno=True).syscall({MBIND}); assert ctypes.get_errno() == {errno.EXDEV}"
    assert_it_pages_and_may_still_dump_core(start(cluster, user + cluster.prefix(), steps))


def test_beside_another_thread_that_is_refused(cluster):
    steps = START_A_THREAD + forbidding(MBIND, FOR_ALL_THREADS, result=-1)
    assert_it_pages_and_may_still_dump_core(start(cluster, AS_A_USER + cluster.prefix(), steps))


def test_so_is_a_filter_that_would_bring_such_a_one_with_it(cluster):
    steps = forbidding(MBIND, FOR_ONE_THREAD) + forbidding(KCMP, FOR_ALL_THREADS, result=-1)
    assert_it_pages_and_may_still_dump_core(start(cluster, AS_A_USER + cluster.prefix(), steps))


def test_but_not_if_that_was_another_threads(cluster):
    steps = f"""import threading
worker = threading.Thread(target=exec, args=[{forbidding(MBIND, FOR_ONE_THREAD)!r}, globals()])
worker.start()
while os.path.exists(f"/proc/self/task/{{worker.native_id}}"): worker.join()
{forbidding(KCMP, FOR_ALL_THREADS)}"""
    assert_it_pages_and_may_still_dump_core(start(cluster, AS_A_USER + cluster.prefix(), steps))


def test_the_program_is_still_killed_for_what_its_filter_kills_for(cluster):
    steps = forbidding(SOCKET, FOR_ALL_THREADS, KILL) + f"print('changed'); libc.syscall({SOCKET})"
    assert start(cluster, ["prlimit", "--core=0", *AS_A_USER, *cluster.prefix()], steps).wait(60) == -signal.SIGSYS


def test_attaching_leaves_root_free_to_gain_privileges(cluster):
    program = start(cluster, [], "")
    with open(f"/proc/{program.pid}/status") as status:
        assert "NoNewPrivs:\t0" in status.read()
