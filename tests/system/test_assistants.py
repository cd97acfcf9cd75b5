"""An evictor that falls behind gets assistants, which are bound by all that binds it."""

import os
import time
from pathlib import Path

import pytest

from local_cluster import evictors_of, of_each_thread, wait_until
from test_library import python
from test_privileges import DROP_ROOT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# Threads rewrite scattered pages, and check them. The first runs each line of input, and answers it.
WRITERS = """
import random, threading
libc, ending = ctypes.CDLL(None), threading.Event()
def rewrite(first):
    expected, seen = bytearray(marks), ctypes.c_ubyte()
    while not ending.is_set():
        page = random.randrange(first, len(marks), 16)
        ctypes.memmove(ctypes.byref(seen), address.value + 4096 * page, 1)
        if seen.value != expected[page]:
            os._exit(9)
        expected[page] = expected[page] % 255 + 1
        ctypes.memset(address.value + 4096 * page, expected[page], 1)
for first in range(16):
    threading.Thread(target=rewrite, args=[first]).start()
for line in sys.stdin:
    exec(line)
    print("done")
ending.set()
"""

# For all threads: clone kills the process.
FORBID_CLONE = ("import struct; code = ctypes.create_string_buffer(struct.pack('HBBI' * 4, 0x20, 0, 0, 0, "
                "0x15, 0, 1, 56, 6, 0, 0, 0x80000000, 6, 0, 0, 0x7fff0000)); libc.prctl(38, 1, 0, 0, 0); "
                "assert libc.syscall(317, 1, 1, struct.pack('HP', 4, ctypes.addressof(code))) == 0")
RESUME = "random.randrange = draw; pause.release()"


def threads_of(program):
    """The status of each."""
    return of_each_thread(program.pid, "status").values()


def assistants_of(program):
    return [status for status in threads_of(program) if status.startswith("Name:\tfarfence-assist")]


def has_assistant(program):
    """Beside the thread that puts wanted pages back, which has the same name."""
    return len(assistants_of(program)) > 1


def tell(program, line):
    print(line, file=program.stdin, flush=True)
    assert program.stdout.readline() == "done\n"


def start(cluster, *prefix):
    program = cluster.spawn([*prefix, *python(WRITERS)], env=cluster.env())
    tell(program, "pass")
    wait_until(lambda: cluster.partitions()[0]["misses"] > 20_000, timeout=60, what="the cached pages to be scattered")
    wait_until(lambda: has_assistant(program), what="an assistant")
    return program


def assert_it_ends_well(program):
    program.communicate("", timeout=60)
    assert program.returncode == 0


def test_they_outlast_a_daemon_and_end_with_the_work(cluster):
    program = start(cluster, *cluster.prefix(heap="local"))
    for _ in range(3):
        cluster.restart("host0")
        wait_until(lambda: has_assistant(program), what="an assistant")
    tell(program, "ending.set()")
    wait_until(lambda: not assistants_of(program), what="the assistants to end")
    assert_it_ends_well(program)


def test_in_a_run_none_is_root_when_the_call_returns(cluster):
    program = start(cluster, *cluster.prefix(heap="local"))
    tell(program, DROP_ROOT)
    # One that has let go of the process's memory is ending.
    assert all("Uid:\t4101" in status for status in threads_of(program) if "VmSize" in status)
    assert_it_ends_well(program)


def test_with_the_library_alone_none_is_root_for_longer_than_the_evictor(cluster):
    program = start(cluster)
    tell(program, DROP_ROOT)
    wait_until(lambda: any("farfence-evict" in status and "Uid:\t4101" in status for status in threads_of(program)))
    assert all("Uid:\t4101" in status for status in threads_of(program) if "VmSize" in status)
    assert_it_ends_well(program)


def start_and_pause(cluster, *prefix):
    # As root the evictor would have a filter of its own, and the kernel would refuse one for all threads.
    program = start(cluster, "setpriv", "--reuid=4101", "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
                    *prefix)
    tell(program, "pause = threading.Lock(); pause.acquire(); draw = random.randrange; "
                  "random.randrange = lambda *range: (pause.acquire(), pause.release(), draw(*range))[2]")
    wait_until(lambda: not assistants_of(program), what="the assistants to end")
    return program


def test_none_starts_under_a_later_filter(cluster):
    program = start_and_pause(cluster)
    tell(program, f"{FORBID_CLONE}; {RESUME}")
    time.sleep(1)
    assert_it_ends_well(program)


def hold_next_clone(cluster, program):
    evictor = evictors_of(program.pid)[0]
    # A tracer stops a call before any filter sees it.
    tracer = cluster.spawn(["strace", "-qq", "-etrace=clone", "-einject=clone:delay_enter=60s", "-p", evictor.name])
    wait_until(lambda: f"TracerPid:\t{tracer.pid}" in (evictor / "status").read_text(), what="the tracer")
    tell(program, f"import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0)); {RESUME}")
    wait_until(lambda: (evictor / "syscall").read_text().startswith("56 "), what="the evictor's clone")
    return tracer


def test_in_a_run_a_filter_waits_for_one_that_is_starting(cluster):
    program = start_and_pause(cluster, *cluster.prefix(heap="local"))
    tracer = hold_next_clone(cluster, program)
    tell(program, f"installer = threading.Thread(target=exec, args=[{FORBID_CLONE!r}, globals()]); installer.start()")
    print("print(installer.native_id)", file=program.stdin, flush=True)
    installer = Path(f"/proc/{program.pid}/task/{int(program.stdout.readline())}")
    assert program.stdout.readline() == "done\n"

    def waits_or_is_done():
        try:
            call = (installer / "syscall").read_text().split()
        except OSError:
            return True
        return call[0] == "202" and call[2] == "0x0"  # Python's own futexes are private.

    wait_until(waits_or_is_done, what="the call of seccomp")
    tracer.kill()
    assert_it_ends_well(program)


@pytest.mark.known_bug("filter-races-an-assistant", shows="assert -31 == 0")
def test_a_filter_comes_just_as_one_starts(cluster):
    program = start_and_pause(cluster)
    tracer = hold_next_clone(cluster, program)
    tell(program, FORBID_CLONE)
    tracer.kill()
    assert_it_ends_well(program)


def test_the_process_ends_with_its_own_last_thread(cluster):
    program = start(cluster)
    program.communicate("ending.set(); libc.syscall(60, 0)\n", timeout=60)
    assert program.returncode == 0
