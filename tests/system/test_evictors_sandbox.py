"""farfence's thread is no way out of a program's sandbox."""

import os
import re
import sys

import pytest

from local_cluster import execute, wait_until
from test_library import LIBRARY
from test_plugins import WITHOUT_PROC
from test_privileges import DROP_ROOT, UNPRIVILEGED, assert_it_pages_and_may_still_dump_core, await_status, \
    evictor_of, start

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# It may still read the checkout.
AS_A_USER = ["setpriv", "--reuid=4101", "--regid=4101", "--clear-groups", "--inh-caps=+dac_override",
             "--ambient-caps=+dac_override", "--no-new-privs"]
FILTER = """import struct
rule = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7fff0000))
assert libc.prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(rule)), 0, 0) == 0"""
LANDLOCK = "assert libc.syscall(446, libc.syscall(444, (1).to_bytes(8, 'little'), 8, 0), 0) == 0"
IN_BOTH_WAYS = pytest.mark.parametrize("alone", [False, True], ids=["in a run", "with the library alone"])


def test_without_proc_it_follows_a_change_of_user(cluster):
    program = start(cluster, WITHOUT_PROC, DROP_ROOT)
    await_status(evictor_of(program), *UNPRIVILEGED)
    assert_it_pages_and_may_still_dump_core(program)


def test_where_it_could_not_the_library_refuses_to_attach(cluster):
    """A filter takes away the question that Linux 6.12 lacks."""
    linux_6_12 = [LIBRARY.parents[1] / "tests/programs/faking", 16, 0xC040FF0B, 25]
    script = (f"import ctypes; library = ctypes.CDLL({str(LIBRARY)!r}); library.farfence_attach(None);"
              "library.farfence_attach_failure.restype = ctypes.c_char_p; print(library.farfence_attach_failure())")
    result = execute([*WITHOUT_PROC, *linux_6_12, sys.executable, "-c", script], env=cluster.env())
    assert "without /proc" in result.stdout


def filters_of(task):
    return int(re.search(r"Seccomp_filters:\s*(\d+)", (task / "status").read_text())[1])


@IN_BOTH_WAYS
def test_it_takes_a_filter_when_the_first_thread_does(cluster, alone):
    program = start(cluster, AS_A_USER + ([] if alone else cluster.prefix()), FILTER)
    evictor = evictor_of(program)
    wait_until(lambda: filters_of(evictor) == filters_of(evictor.parent / str(program.pid)), timeout=10)
    assert_it_pages_and_may_still_dump_core(program)


# Has a thread that sleeps in a system call open "/" instead, by the same instruction.
OPENING = ["set $site = $rip - 2", "set $path = $rsp - 4096", "set *(long*)$path = '/'", "set $orig_rax = -1",
           "set $rax = 2", "set $rdi = $path", "set $rsi = 0", "set $rip = $site", "set scheduler-locking on", "stepi",
           'printf "opened %d\\n", $rax']


@IN_BOTH_WAYS
def test_it_can_open_no_file_once_the_program_has_landlock_rules(cluster, alone):
    program = start(cluster, AS_A_USER + ([] if alone else cluster.prefix()), LANDLOCK)
    commands = ["catch syscall futex", "continue", "delete", "stepi", *OPENING]
    result = execute(["gdb", "-nx", "-batch", "--readnever", "-p", evictor_of(program).name,
                      *[f"-ex={command}" for command in commands]])
    assert "opened -13\n" in result.stdout
