"""Every way to an io_uring ring that farfence did not set up, and so could not restrict."""

import ctypes
import errno
import os
import signal
import socket
import subprocess

import pytest

from local_cluster import BUILD, execute, process_state, wait_until

PROGRAM = BUILD / "tests/programs/foreign_ring"
SYS_IO_URING_SETUP = 425


@pytest.fixture
def ring():
    """Its descriptor, and the kernel's description of it."""
    parameters = ctypes.create_string_buffer(120)
    descriptor = ctypes.CDLL(None).syscall(SYS_IO_URING_SETUP, 4, parameters)
    assert descriptor >= 0
    yield descriptor, parameters.raw
    os.close(descriptor)


def test_the_kernel_sends_no_ring_over_a_socket(ring):
    one, other = socket.socketpair()
    with one, other, pytest.raises(OSError) as refusal:
        socket.send_fds(one, [b"x"], [ring[0]])
    assert refusal.value.errno == errno.EINVAL


@pytest.mark.parametrize("heap", ["far", "local"])
def test_a_ring_taken_from_another_process_is_refused(cluster, ring, heap):
    argv = [*cluster.prefix(limit="8M", heap=heap), PROGRAM, str(ring[0])]
    assert subprocess.check_output(argv, input=ring[1], timeout=60) == b"Permission denied\n"


def test_with_the_library_alone_a_discard_by_ring_gives_no_old_contents(cluster):
    outcome = execute([PROGRAM], env=cluster.env(), check=False)
    assert (outcome.returncode, outcome.stdout) == (-signal.SIGKILL, "")
    assert "discarded far memory through io_uring" in outcome.stderr


@pytest.mark.known_bug("ring-madvise", shows="wrong bytes")
def test_nor_does_a_guard_region_by_ring(cluster):
    outcome = execute([PROGRAM, "guard"], env=cluster.env(), check=False)
    if outcome.stdout == "Invalid argument\n":
        pytest.skip("this kernel has no guard regions")
    assert outcome.stdout in ("Success\n", "Permission denied\n") or "io_uring" in outcome.stderr, outcome.stdout


def test_nor_does_a_discard_whose_report_the_daemon_has_read_as_it_dies(make_cluster):
    cluster = make_cluster(cache="64M", donor_size="1G", host_option="no-successor=true")  # The test ends it.
    program = cluster.spawn([PROGRAM, "later"], env=cluster.env(), stderr=subprocess.PIPE)
    assert program.stdout.readline() == "ready\n"
    tracer = cluster.spawn(["strace", "-f", "-o", os.devnull, "-p", cluster.pid("host0"),
                            "-P", "anon_inode:[userfaultfd]", "-e", "inject=read:delay_exit=1000s"],
                           stderr=subprocess.PIPE)
    while "attached" not in tracer.stderr.readline():
        assert tracer.poll() is None
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "discarded\n"
    os.kill(cluster.pid("host0"), signal.SIGKILL)
    tracer.kill()
    wait_until(lambda: process_state(cluster.pid("host0")) is None)
    cluster.up()
    output, errors = program.communicate(timeout=60)
    assert (program.returncode, output) == (-signal.SIGKILL, "") and "through io_uring" in errors
