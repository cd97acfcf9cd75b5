"""libfarfence, from C, C++ and Python, on a real cluster."""

import errno
import re
import signal
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, ROOT, MiB, execute, wait_until

LIBRARY = BUILD / "lib" / "libfarfence.so"
CASES = re.findall(r"^TEST(?:_F)?\((\w+), (\w+)\)", (ROOT / "tests/system/library/library_cases.cpp").read_text(), re.M)

# Leaves 96 MiB of far memory in `memory`, more than the cache holds.
PYTHON_PRELUDE = f"""
import ctypes, os, sys
library = ctypes.CDLL({str(LIBRARY)!r})
assert library.farfence_attach(None) == 0
size, address = 96 << 20, ctypes.c_void_p()
assert library.farfence_allocate(ctypes.c_size_t(size), ctypes.byref(address)) == 0
memory = memoryview((ctypes.c_char * size).from_address(address.value)).cast("B")
marks = bytes(1 + page % 251 for page in range(size // 4096))
memory[::4096] = marks
"""


def python(script):
    return [sys.executable, "-u", "-c", PYTHON_PRELUDE + script]


@pytest.mark.parametrize("case", [".".join(case) for case in CASES])
def test_case(cluster, case):
    result = execute([BUILD / "tests" / "library_cases", f"--gtest_filter={case}"], env=cluster.env())
    assert "PASSED  ] 1 test" in result.stdout


def test_examples(cluster):
    assert execute([BUILD / "examples" / "squares"], env=cluster.env()).stdout == f"{5_000_000 ** 2}\n"
    assert execute([BUILD / "examples" / "word_count"], env=cluster.env(), input="b a b").stdout == "1 a\n2 b\n"


@pytest.mark.parametrize("library, others", [("libfarfence.so", []),
                                             ("libfarfence-preload.so", ["malloc_trim", "syscall"])])
def test_needs_only_libc_and_exports_only_its_interface(library, others):
    path = BUILD / "lib" / library
    needed = re.findall(r"NEEDED.*\[(.*)\]", execute(["readelf", "-d", path]).stdout)
    assert needed == ["libc.so.6", "ld-linux-x86-64.so.2"]
    exported = execute(["nm", "-D", "--defined-only", "--just-symbols", path]).stdout.split()
    assert [name for name in exported if not name.startswith("farfence_")] == others


def test_python_loads_it(cluster):
    execute(python("assert memory[::4096] == marks"), env=cluster.env())


def test_one_attachment_under_run(cluster):
    program = cluster.start(python("print(memory[::4096] == marks); input()"), name="both")
    assert program.stdout.readline() == "True\n"
    assert [partition["name"] for partition in cluster.partitions()] == ["both"]


MAKE_RING = """
import ctypes
libc = ctypes.CDLL(None, use_errno=True)
print("ring" if libc.syscall(425, 4, ctypes.create_string_buffer(120)) >= 0 else ctypes.get_errno())
"""


def test_attaching_is_refused_while_a_ring_is_open(cluster):
    script = MAKE_RING + f"""
library = ctypes.CDLL({str(LIBRARY)!r})
library.farfence_attach_failure.restype = ctypes.c_char_p
print(library.farfence_attach(None) != 0, library.farfence_attach_failure())
"""
    assert re.match("ring\nTrue .*open it later", execute([sys.executable, "-c", script], env=cluster.env()).stdout)


def test_a_run_is_refused_a_ring_from_outside(cluster):
    script = MAKE_RING + "import os, sys; os.set_inheritable(3, True); os.execv(sys.argv[1], sys.argv[1:])"
    result = execute([sys.executable, "-c", script, *cluster.prefix(), "true"], check=False)
    assert result.returncode == 125 and "io_uring" in result.stderr


def test_the_programs_that_it_starts_are_denied_rings_but_not_killed(cluster):
    script = MAKE_RING + f"import subprocess; subprocess.run([sys.executable, '-c', {MAKE_RING!r}], check=True)"
    assert execute(python(script), env=cluster.env()).stdout.split() == ["ring", str(errno.EPERM)]


@pytest.mark.parametrize("limit, stack_bytes", [(8 * MiB, 8 * MiB), ("unlimited", 256 * MiB)])
def test_the_programs_that_it_starts_keep_their_own_sigsys(cluster, limit, stack_bytes):
    """Unless the two stacks overlap, which only their addresses may show, never the outcome."""
    shell = 'grep -hF "[stack]" /proc/$PPID/maps /proc/$$/maps; trap "echo caught" SYS; kill -SYS $$'
    command = ["prlimit", f"--stack={limit}:", *python(f"os.system({shell!r})")]
    judged = 0
    for _ in range(10):
        lines = execute(command, env=cluster.env()).stdout.splitlines()
        own_top, shells_top = (int(re.split("[- ]", line)[1], 16) for line in lines[:2])
        if not -MiB < own_top - shells_top < stack_bytes + MiB:
            assert lines[2:] == ["caught"]
            judged += 1
    assert judged, "stacks are not placed at random"


def statuses_of_children(count, in_second_thread):
    """A script that starts so many programs, and prints their statuses."""
    child = f"""import ctypes, os, signal, threading
libc = ctypes.CDLL(None)
def work():
    {in_second_thread}
threading.Thread(target=work).start()"""
    return f"import subprocess\nfor _ in range({count}): print(subprocess.call([sys.executable, '-c', {child!r}]))"


@pytest.mark.parametrize("limit", [8 * MiB, "unlimited"])
def test_their_other_threads_may_change_sigsys_too(cluster, limit):
    """Unless their libraries happen to lie among this program's, as one in 800 do."""
    script = statuses_of_children(10, "libc.signal(signal.SIGSYS, 1); libc['raise'](signal.SIGSYS); os._exit(7)")
    statuses = execute(["prlimit", f"--stack={limit}:", "--core=0", *python(script)], env=cluster.env()).stdout.split()
    assert statuses.count("7") >= 8


def test_their_other_threads_may_reset_sigsys_wherever_they_lie(cluster):
    """As libuv must to spawn. This program's mappings span the addresses of about half the others."""
    script = "import mmap\nspan = mmap.mmap(-1, 1 << 40, prot=0, flags=mmap.MAP_PRIVATE)\n" + PYTHON_PRELUDE
    script += statuses_of_children(20, "os._exit(1 if libc.signal(signal.SIGSYS, 0) == -1 else 7)")
    assert execute([sys.executable, "-c", script], env=cluster.env()).stdout.split() == ["7"] * 20


def test_the_programs_that_it_starts_may_map_across_its_addresses(cluster):
    """As sanitizers do, with a range from far below."""
    child = """
from ctypes import CDLL, c_long
import mmap
libc, start, size = CDLL(None), c_long(0x60 << 40), c_long(0x10 << 40)
libc.mmap.restype = c_long
MAP_FIXED = 0x10
assert libc.mmap(start, size, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED, -1, c_long(0)) == start.value
assert libc.madvise(start, size, mmap.MADV_DONTDUMP) == 0
"""
    execute(python(f"import subprocess; subprocess.run([sys.executable, '-c', {child!r}], check=True)"),
            env=cluster.env())


def test_forks_are_right_while_the_host_daemon_restarts(cluster):
    program = cluster.spawn(python("""
import select
print("ready")
while not select.select([sys.stdin], [], [], 0)[0]:
    child = os.fork()
    if child == 0:
        os._exit(memory[::4096 * 509] != marks[::509])
    assert os.waitpid(child, 0)[1] == 0
assert memory[::4096] == marks
"""), env=cluster.env())
    assert program.stdout.readline() == "ready\n"
    for _ in range(5):
        cluster.restart("host0")
    program.stdin.close()
    assert program.wait(timeout=60) == 0


def test_counters_outlast_the_host_daemon(cluster):
    program = cluster.spawn(python("""
def counters():
    statistics = (ctypes.c_uint64 * 8)()
    assert library.farfence_get_statistics(statistics) == 0
    return statistics[:4]
assert memory[::4096] == marks
before = counters()
print("ready")
input()
library.farfence_discard(address, ctypes.c_size_t(4096))
assert memory[0] == 0
after = counters()
assert all(0 < earlier <= later for earlier, later in zip(before, after)), (before, after)
"""), env=cluster.env())
    assert program.stdout.readline() == "ready\n"
    cluster.restart("host0")
    print(file=program.stdin, flush=True)
    assert program.wait(timeout=60) == 0


def test_a_call_that_waits_for_the_daemon_can_be_interrupted(cluster):
    program = cluster.spawn(python("""
print("ready")
input()
print("calling")
library.farfence_discard(address, ctypes.c_size_t(size))
"""), env=cluster.env())
    assert program.stdout.readline() == "ready\n"
    cluster.kill("host0")
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "calling\n"
    wait_until(lambda: "SigBlk:\tffff" in Path(f"/proc/{program.pid}/status").read_text(), what="the call")
    program.terminate()
    assert program.wait(timeout=10) == -signal.SIGTERM
