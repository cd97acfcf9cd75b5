"""Programs page under the very unit and container profile that the manual prints. Others stop them at their start."""

import errno
import os
import signal
import sys

import pytest

import manual
from local_cluster import BUILD, execute
from machines import IO_SETUP, IOCTL, KCMP, KILL, MBIND, PROCESS_MADVISE, after, faking

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SWEEPER = BUILD / "tests/programs/sweeper"
POLL, LSEEK, SCHED_YIELD, NANOSLEEP, SECCOMP = 7, 8, 24, 35, 317
CLONE, IO_SUBMIT, PIDFD_OPEN, CLOSE_RANGE = 56, 209, 434, 436
# It may still read the checkout.
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--inh-caps=+dac_override",
             "--ambient-caps=+dac_override"]


@pytest.mark.parametrize("machine", [[], after("mount -t tmpfs none /sys") + AS_NOBODY],
                         ids=["root", "a user, where pages may be held"])
@pytest.mark.parametrize("kind", ["unit", "container"])
def test_paging_fork_mprotect_and_mremap_work(cluster, kind, machine):
    confined = [*machine, sys.executable, manual.__file__, kind]
    result = execute([*confined, *cluster.prefix(limit="8M"), SWEEPER, 32], input="sweep\npurge\nfork\n")
    assert (result.stdout.split(), result.stderr) == (["ready", "ok", "ok", "ok"], "")


@pytest.mark.parametrize("kind", ["unit", "container"])
def test_a_static_child_starts(cluster, kind):
    script = ["sh", "-c", f"{BUILD}/tests/programs/static_sweeper 1"]
    assert execute([sys.executable, manual.__file__, kind, *cluster.prefix(attach="at-once"), *script],
                   input="").stdout == "ready\n"


@pytest.mark.parametrize("kind", ["unit", "container"])
def test_the_library_alone_pages(make_cluster, kind):
    cluster = make_cluster(cache="16M", donor_size="1G")
    result = execute([sys.executable, manual.__file__, kind, BUILD / "examples/squares"], env=cluster.env())
    assert result.stdout == f"{5_000_000 ** 2}\n"


# A range that has been protected briefly before is not written back at once.
PROTECTOR = """
import ctypes, mmap, os, random
block = mmap.mmap(-1, 1 << 14, mmap.MAP_PRIVATE)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
for byte in b"a", b"b", b"c":
    assert ctypes.CDLL(None).mprotect(start, len(block), mmap.PROT_READ | mmap.PROT_WRITE) == 0
    block[:] = byte * len(block)
    assert ctypes.CDLL(None).mprotect(start, len(block), mmap.PROT_READ) == 0
other, pagemap = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), os.open("/proc/self/pagemap", os.O_RDONLY)
while os.pread(pagemap, 8, start.value >> 9)[7] >> 7:
    other[random.randrange(len(other))] = 1
assert block[:] == b"c" * len(block)
"""


@pytest.mark.parametrize("kind", ["unit", "container"])
def test_dirty_read_only_pages_leave(cluster, kind):
    """They are copied, where others are moved."""
    execute([sys.executable, manual.__file__, kind, *cluster.prefix(limit="8M", attach="at-once"), sys.executable, "-c",
             PROTECTOR])


@pytest.fixture(params=["around the run", "in the run"])
def filtered_run(cluster, request):
    """The calls are tried by `farfence run` in the first case, and by the evictor in the second."""
    if request.param == "around the run":
        return lambda its_filter: [*its_filter, *cluster.prefix()]
    return lambda its_filter: [*cluster.prefix(attach="at-once"), *its_filter]


def test_a_filter_that_would_kill_later_kills_at_the_start(filtered_run):
    for call in MBIND, PROCESS_MADVISE, POLL, LSEEK, SCHED_YIELD, NANOSLEEP:
        argv = ["prlimit", "--core=0", *filtered_run(faking(call, error=KILL)), "echo", "started"]
        result = execute(argv, check=False)
        assert (result.returncode, result.stdout) == (-signal.SIGSYS, ""), call


def test_one_that_fails_a_needed_call_has_it_named(filtered_run):
    result = execute([*filtered_run(faking(NANOSLEEP, error=errno.EPERM)), "true"], check=False)
    assert result.returncode != 0 and "nanosleep is forbidden" in result.stderr


@pytest.mark.parametrize("error", [errno.EPERM, KILL])
def test_so_does_one_that_fails_a_call_of_attaching(cluster, error):
    for call in SECCOMP, CLONE, CLOSE_RANGE, PIDFD_OPEN, IOCTL, IO_SETUP, IO_SUBMIT:
        result = execute(["prlimit", "--core=0", *faking(call, error=error), *cluster.prefix(), "true"], check=False)
        assert result.returncode != 0, f"it was let start without call {call}"
        assert error == KILL or "is forbidden" in result.stderr


GROWER = 'print("started", flush=True); heap = bytes(range(256)) * (1 << 17); print("grew")'


@pytest.mark.known_bug("late-attaching-is-unsafe", shows="it was stopped in mid-work")
@pytest.mark.parametrize("call", [SECCOMP, PIDFD_OPEN], ids=["seccomp", "pidfd_open"])
def test_a_child_that_its_parents_filter_will_stop_is_stopped_at_its_start(cluster, call):
    def run_below(its_filter):
        return execute([*cluster.prefix(attach="late"), *its_filter, sys.executable, "-IS", "-c", GROWER], check=False)

    assert run_below(faking(KCMP, error=errno.EPERM)).stdout == "started\ngrew\n"
    result = run_below(faking(call, error=errno.EPERM))
    assert result.stdout != "started\n", f"it was stopped in mid-work: {result.stderr}"
    assert result.stdout == "started\ngrew\n" or (result.returncode, "farfence" in result.stderr) == (126, True)
