"""libfarfence, from C, C++ and Python, on a real cluster."""

import errno
import os
import re
import signal
import sys
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, ROOT, execute, wait_until
from polling_cluster import PollingCluster

LIBRARY = BUILD / "lib" / "libfarfence.so"
CASES = [".".join(case) for source in sorted((ROOT / "tests/system/library").glob("*.cpp"))
         for case in re.findall(r"^TEST(?:_F)?\((\w+), (\w+)\)", source.read_text(), re.M)]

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


def assert_passes(command, case, cluster):
    assert "PASSED  ] 1 test" in execute([*command, f"--gtest_filter={case}"], env=cluster.env()).stdout


@pytest.mark.parametrize("program", ["library_cases", "static_library_cases"])
@pytest.mark.parametrize("case", [case for case in CASES if not case.startswith("InARun")])
def test_case_with_the_library_alone(cluster, case, program):
    assert_passes([BUILD / "tests" / program], case, cluster)


@pytest.mark.parametrize("case", [case for case in CASES if not case.startswith("Alone")])
def test_case_in_a_run_with_a_local_heap(cluster, case):
    assert_passes([*cluster.prefix(heap="local"), BUILD / "tests/library_cases"], case, cluster)


def test_examples(cluster):
    assert execute([BUILD / "examples" / "squares"], env=cluster.env()).stdout == f"{5_000_000 ** 2}\n"
    assert execute([BUILD / "examples" / "word_count"], env=cluster.env(), input="b a b").stdout == "1 a\n2 b\n"


@pytest.mark.parametrize("library", ["libfarfence.so", "libfarfence-preload.so"])
def test_needs_only_libc_and_exports_only_its_interface(library):
    path = BUILD / "lib" / library
    needed = re.findall(r"NEEDED.*\[(.*)\]", execute(["readelf", "-d", path]).stdout)
    assert set(needed) - {"ld-linux-x86-64.so.2"} == {"libc.so.6"}
    exported = execute(["nm", "-D", "--defined-only", "--just-symbols", path]).stdout.split()
    assert [name for name in exported if not name.startswith("farfence_")] == []


def test_python_loads_it(cluster):
    execute(python("assert memory[::4096] == marks"), env=cluster.env())


def test_the_limit_on_addresses_may_be_lowered_after_attaching(cluster):
    execute(python("""
import mmap, resource
resource.setrlimit(resource.RLIMIT_AS, (512 << 30, 512 << 30))
mmap.mmap(-1, 1 << 20)
"""), env=cluster.env())


def test_it_changes_no_code_and_takes_only_its_arenas_addresses(cluster):
    execute(python("""
maps = open("/proc/self/smaps").read()
import re
[changed] = re.findall(r"r-xp.*/libc\\.so\\.6\\n(?:.*\\n)*?Anonymous: *(\\d+)", maps)
assert changed == "0" and sum(map(int, re.findall(r"^Size: *(\\d+)", maps, re.M))) < 300 << 20
"""), env=cluster.env())


@pytest.mark.parametrize("heap", ["far", "local"])
def test_one_attachment_under_run_and_its_options_stand(cluster, heap):
    program = cluster.start(python("print(memory[::4096] == marks); input()"), name="both", heap=heap)
    assert program.stdout.readline() == "True\n"
    assert [partition["name"] for partition in cluster.partitions()] == ["both"]


ASKING = f"""
import ctypes
options = (ctypes.c_uint64 * 8)(0, 0, 8 << 20, 0, 0, 0, 3, 0)  # A reservation, and three copies.
library = ctypes.CDLL("{BUILD}/lib/libfarfence.so")
print(library.farfence_attach_sized(options, ctypes.c_size_t(64)), flush=True)
input()
"""


def test_a_runs_headroom_is_added_to_the_programs_options(cluster):
    locking = """address, size = ctypes.c_void_p(), ctypes.c_size_t(16 << 20)
print(library.farfence_allocate(size, ctypes.byref(address)), ctypes.CDLL(None).mlock(address, size))"""
    program = cluster.start([sys.executable, "-c", ASKING + locking], heap="local", headroom="16M")
    assert program.stdout.readline() == "0\n"
    [partition] = cluster.partitions()
    assert (partition["reserved_bytes"], partition["copies"]) == (8 << 20, 3)
    assert program.communicate("\n")[0] == "0 0\n"


@pytest.mark.parametrize("heap", ["far", "local"])
def test_options_that_a_run_replaces_are_named(cluster, heap):
    def complaint(**terms):
        return cluster.run([sys.executable, "-c", ASKING], input="\n", heap=heap, **terms).stderr

    assert complaint(limit="16M").endswith("in place of these options: reserve_bytes copies\n")
    assert complaint(reserve="8M", copies=3) == ""


def test_a_run_refuses_a_second_copy_of_the_library(cluster):
    result = cluster.run([BUILD / "tests/archived_squares"], check=False)
    assert result.returncode != 0 and "must link the libfarfence.so" in result.stderr


def test_a_heap_is_far_or_local(cluster):
    result = cluster.run(["true"], check=False, heap="near")
    assert result.returncode == 2 and "--heap: 'near' is neither far nor local" in result.stderr


MAKE_RING = """
import ctypes
libc = ctypes.CDLL(None, use_errno=True)
print("ring" if libc.syscall(425, 4, ctypes.create_string_buffer(120)) >= 0 else ctypes.get_errno())
"""


def test_a_run_is_refused_a_ring_from_outside(cluster):
    script = MAKE_RING + "import os, sys; os.set_inheritable(3, True); os.execv(sys.argv[1], sys.argv[1:])"
    result = execute([sys.executable, "-c", script, *cluster.prefix(), "true"], check=False)
    assert result.returncode == 125 and "io_uring" in result.stderr


def test_it_and_the_programs_that_it_starts_may_make_rings(cluster):
    script = MAKE_RING + f"import subprocess; subprocess.run([sys.executable, '-c', {MAKE_RING!r}], check=True)"
    assert execute(python(script), env=cluster.env()).stdout.split() == ["ring", "ring"]


def test_the_programs_that_it_starts_keep_their_own_sigsys(cluster):
    """Also where they lie at this program's addresses."""
    command = ["setarch", "-R", *python("""os.system('trap "echo caught" SYS; kill -SYS $$')""")]
    assert execute(command, env=cluster.env()).stdout == "caught\n"


def test_it_may_start_a_run(cluster):
    inner = [*cluster.prefix(limit="8M"), str(BUILD / "tests/programs/sweeper"), "32"]
    command = python(f"import subprocess; subprocess.run({inner!r}, check=True)")
    assert execute(command, env=cluster.env(), input="sweep\nfork\n").stdout.split() == ["ready", "ok", "ok"]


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
    program = cluster.start(python("""
import select
print("ready")
while not select.select([sys.stdin], [], [], 0)[0]:
    child = os.fork()
    if child == 0:
        os._exit(memory[::4096 * 509] != marks[::509])
    assert os.waitpid(child, 0)[1] == 0
assert memory[::4096] == marks
"""), heap="local")
    assert program.stdout.readline() == "ready\n"
    for _ in range(5):
        cluster.restart("host0")
    program.stdin.close()
    assert program.wait(timeout=60) == 0


@pytest.mark.parametrize("change", [
    "os.setuid(65534)",
    "assert libc.unshare(0x20000000) == 0",  # CLONE_NEWPID
    "libc.unshare(0x20000) or libc.mount(None, b'/', None, 0x44000, None) or libc.umount2(b'/proc', 2)"],
    ids=["under another identity", "into a PID namespace", "without /proc"])
def test_a_program_with_threads_forks(cluster, change):
    assert cluster.run(python(f"""
import threading, time
threading.Thread(target=time.sleep, args=[99], daemon=True).start()
libc = ctypes.CDLL(None)
{change}
print(os.waitstatus_to_exitcode(os.waitpid(os.fork() or os._exit(memory[4096]), 0)[1]))
"""), heap="local").stdout == "2\n"


def test_a_program_can_be_stopped_in_mid_fork(cluster):
    program = cluster.start(python("""
import threading
def fork_for_ever():
    while True: os.waitpid(os.fork() or os._exit(0), 0)
library.farfence_free(address, ctypes.c_size_t(size))
threading.Thread(target=fork_for_ever).start()
print("ready")
"""), heap="local")
    assert program.stdout.readline() == "ready\n"
    for _ in range(100):
        time.sleep(0.007)
        program.send_signal(signal.SIGSTOP)
        wait_until(lambda: os.waitid(os.P_PID, program.pid, os.WSTOPPED | os.WNOHANG))
        program.send_signal(signal.SIGCONT)


def test_a_fork_at_the_limit_of_processes_fails_as_in_linux(cluster):
    result = cluster.run(python("""
import resource
os.setuid(65534)
resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
try: os.fork()
except OSError as error: print(error.errno)
"""), heap="local")
    assert (result.stdout, result.stderr) == (f"{errno.EAGAIN}\n", "")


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


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_fetch_stops_spinning_once_pages_fail_to_come(make_cluster):
    """An uncommitted page never does. To spin for each of these batches would take ten seconds."""
    cluster = make_cluster(PollingCluster, cache="64M", donor_size="1G")
    cluster.run(python("""
import random, threading, time
never = ctypes.c_void_p()
assert library.farfence_reserve(ctypes.c_size_t(4096), ctypes.byref(never)) == 0
addresses = (ctypes.c_void_p * (64 * 50_000))()
addresses[::64] = [never.value] * 50_000
def keep_the_daemon_polling():
    while memory[random.randrange(size) & -4096]: pass
threading.Thread(target=keep_the_daemon_polling, daemon=True).start()
for _ in range(10):
    time.sleep(0.1)
    began = time.thread_time()
    library.farfence_fetch(addresses, ctypes.c_size_t(len(addresses)))
    assert time.thread_time() - began < 2
"""), heap="local", reserve="8M", limit="8M")
