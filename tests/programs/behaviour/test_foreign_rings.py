"""Every way to an io_uring ring that farfence did not set up, and so could not restrict."""

import ctypes
import errno
import os
import signal
import socket
import subprocess

import pytest

from local_cluster import BUILD, execute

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
