"""Pages that the kernel holds without a pin stay, however the descriptor came. FUSE is real here."""

import errno
import os
import signal
import socket
import subprocess
import sys

import pytest

from local_cluster import BUILD, evictors_of, execute, wait_until
from machines import KCMP, faking

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SERVER = BUILD / "tests/programs/fuse_server"
LINKED_SERVER = BUILD / "tests/programs/linked_fuse_server"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache="16M", donor_size="1G")


def test_in_a_server_that_mounts(cluster, tmp_path):
    assert execute(["unshare", "--mount", *cluster.prefix(), SERVER, tmp_path]).stdout == ""


def test_in_a_server_whose_device_is_in_another_threads_table(cluster, tmp_path):
    assert execute(["unshare", "--mount", *cluster.prefix(), SERVER, tmp_path, "apart"]).stdout == ""


def test_in_such_a_server_that_has_the_library_alone_and_cannot_compare_tables(cluster, tmp_path):
    command = ["unshare", "--mount", *faking(KCMP, error=errno.EPERM), LINKED_SERVER, tmp_path, "apart"]
    assert execute(command, env=cluster.env()).stdout == ""


def test_under_a_driver_that_farfence_does_not_know(cluster, tmp_path):
    """A pipe stands for the driver."""
    assert cluster.run([SERVER, tmp_path, "signless"]).stdout == ""


@pytest.mark.parametrize("in_sight", [True, False], ids=["mount in sight", "out of sight"])
def test_in_a_server_that_is_handed_the_device_of_an_earlier_mount(cluster, tmp_path, in_sight):
    ours, theirs = socket.socketpair()
    with ours, theirs, open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"rootmode=40000,user_id=0,group_id=0,fd={device.fileno()}"
        enter = [] if in_sight else ["nsenter", f"--mount=/proc/{os.getpid()}/ns/mnt"]
        script = f'mount --internal-only -t fuse -o {options} server {tmp_path}; "$@" {device.fileno()}>&-'
        socket.send_fds(ours, [b"."], [device.fileno()])
        server = [*enter, *cluster.prefix(limit="4M"), SERVER, tmp_path, "handed"]
        result = subprocess.run(["unshare", "--mount", "bash", "-ec", script, "bash", *map(str, server)], timeout=120,
                                stdin=theirs, pass_fds=[device.fileno()], capture_output=True, text=True)
    assert (result.returncode, result.stdout, result.stderr) == (0, "", "")


# Leaves every eighth of 128 pages in a pipe, writes other memory, and prints how many of the 128 are mapped.
# They are not the scan's first, which the cache may keep anyway.
SCATTERER = """
import ctypes, mmap, os
libc = ctypes.CDLL(None)
lead, size, pages = 8 << 20, 24 << 20, 128
block = mmap.mmap(-1, lead + size, mmap.MAP_PRIVATE)
start = ctypes.addressof(ctypes.c_char.from_buffer(block)) + lead
ctypes.memset(start - lead, 1, lead + (pages << 12))
reader, writer = os.pipe()
for page in range(0, pages, 8):
    assert libc.vmsplice(writer, (ctypes.c_size_t * 2)(start + (page << 12), 4096), 1, 0) == 4096
ctypes.memset(start + (pages << 12), 1, size - (pages << 12))
mapped = (ctypes.c_ubyte * pages)()
assert libc.mincore(ctypes.c_void_p(start), pages << 12, mapped) == 0
print(sum(mapped))
"""


def test_scattered_in_a_pipe_they_keep_no_others(cluster):
    stayed = int(cluster.run([sys.executable, "-c", SCATTERER], limit="2M").stdout)
    assert stayed <= 32, f"{stayed} pages stayed for 16"


# Again and again, it changes pages that are in a pipe just as they are due to leave, and reads them before the pipe.
SENDER = """
import ctypes, mmap, os, random, signal, threading, time
libc = ctypes.CDLL(None)
def map_far(size):
    block = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    return block, ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
size, other_size = 1 << 16, 16 << 20
(block, start), (_, other) = map_far(size), map_far(other_size)
def press():
    while True:
        ctypes.memset(other, 1, other_size)
threading.Thread(target=press, daemon=True).start()
reader, writer = os.pipe()
end = time.monotonic() + 4
while time.monotonic() < end:
    block[:] = sent = random.randbytes(size)
    assert libc.vmsplice(writer, (ctypes.c_size_t * 2)(start.value, size), 1, 0) == size
    for _round in range(300):
        signal.alarm(30)
        assert libc.{change} == 0
        assert block[:] == sent
        assert libc.{undo} == 0
        time.sleep(random.random() / 10000)
    assert os.read(reader, size) == sent
os._exit(0)
"""


@pytest.mark.parametrize("change, undo", [
    ("mlock(start, size)", "munlock(start, size)"),
    ("mprotect(start, size, mmap.PROT_READ)", "mprotect(start, size, mmap.PROT_READ | mmap.PROT_WRITE)"),
], ids=["mlock", "mprotect"])
def test_in_a_pipe_while_their_mapping_changes(cluster, change, undo):
    sender = [*cluster.prefix(limit="8M", attach="at-once"), sys.executable, "-c",
              SENDER.format(change=change, undo=undo)]
    result = execute(sender, check=False)
    assert result.returncode != -signal.SIGALRM, "the sender hung"
    assert (result.returncode, result.stderr) == (0, "")


# A pipe holds a page 256 times. Just as the page leaves, four more pipes get the same, and then it is read.
BROADCASTER = """
import ctypes, fcntl, mmap, os, signal, threading, time
libc, pagemap = ctypes.CDLL(None), os.open("/proc/self/pagemap", os.O_RDONLY)
page, other = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
start, others_start = (ctypes.addressof(ctypes.c_char.from_buffer(block)) for block in (page, other))
def press():
    while True:
        ctypes.memset(others_start, 1, len(other))
print("ready", flush=True)
input()
threading.Thread(target=press, daemon=True).start()
pipes = [os.pipe() for _ in range(5)]
for reader, _ in pipes:
    fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, 1 << 20)
end = time.monotonic() + 5
while time.monotonic() < end:
    signal.alarm(10)
    page[0] = 1
    assert libc.vmsplice(pipes[0][1], (ctypes.c_size_t * 512)(*[start, 1] * 256), 256, 0) == 256
    while os.pread(pagemap, 8, start >> 9)[7] >> 7 and time.monotonic() < end:
        pass
    for _, writer in pipes[1:]:
        assert libc.tee(pipes[0][0], writer, 256, 0) == 256
    assert page[0] == 1
    for reader, _ in pipes:
        assert os.read(reader, 256) == bytes([1]) * 256
os._exit(0)
"""


@pytest.mark.known_bug("page-in-a-thousand-pipes-hangs", shows="the sender hung", depends_on_timing=True)
def test_in_a_thousand_places_just_as_it_leaves(cluster):
    """A tracer makes that moment last, by holding up each test for holders."""
    program = cluster.start([sys.executable, "-c", BROADCASTER], limit="8M", attach="at-once")
    assert program.stdout.readline() == "ready\n"
    evictor = evictors_of(program.pid)[0]
    tracer = cluster.spawn(["strace", "-qq", "-o/dev/null", "-etrace=mbind", "-einject=mbind:delay_enter=30ms",
                            "-p", evictor.name])
    wait_until(lambda: f"TracerPid:\t{tracer.pid}" in (evictor / "status").read_text(), what="the tracer")
    print(file=program.stdin, flush=True)
    assert program.wait(60) != -signal.SIGALRM, "the sender hung"
    assert program.returncode == 0


# Puts pages that it has only read into a pipe, writes other memory, changes them, and prints what the pipe has.
LATE_WRITER = """
import ctypes, mmap, os, random
libc = ctypes.CDLL(None)
lead, size = 4 << 20, 1 << 16
block, other = (mmap.mmap(-1, size, mmap.MAP_PRIVATE) for size in (8 << 20, 16 << 20))
start = ctypes.addressof(ctypes.c_char.from_buffer(block)) + lead
def protect(protection):
    assert libc.mprotect(ctypes.c_void_p(start), size, protection) == 0
def inline(*arguments):
    code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("4989ca b816010000 0f05 c3"))  # mov %rcx, %r10; mov $278, %eax; syscall; ret
    return ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))(*arguments)
def read_only(*arguments):
    protect(mmap.PROT_READ)
    return libc.vmsplice(*arguments)
block[:] = b"o" * len(block)
protect(mmap.PROT_READ)
block.madvise(21, lead, size)  # MADV_PAGEOUT, which writes them back.
protect(mmap.PROT_READ | mmap.PROT_WRITE)
assert block[lead:lead + size] == b"o" * size
reader, writer = os.pipe()
assert {splice}(writer, (ctypes.c_size_t * 4)(start, 4096, start + 4096, 1 << 20), 2, 0) == size
for _round in range(3):
    for offset in random.Random(_round).sample(range(0, len(other), 4096), 2048) * 2:
        other[offset] = 1
protect(mmap.PROT_READ | mmap.PROT_WRITE)
block[lead:lead + size] = b"n" * size
print("new" if os.read(reader, size) == b"n" * size else "old")
"""


@pytest.mark.parametrize("splice", [
    "libc.vmsplice", "(lambda *arguments: libc.syscall(278, *arguments))", "inline", "read_only"
], ids=["through libc", "by its number", "inline", "read-only"])
def test_an_unchanged_page_in_a_pipe_takes_a_later_write_with_it(cluster, splice):
    argv = [sys.executable, "-c", LATE_WRITER.format(splice=splice)]
    assert execute(argv).stdout == "new\n"
    sent = cluster.run(argv, limit="4M", attach="at-once").stdout.strip()
    assert sent == "new", f"the pipe has the {sent} contents"
