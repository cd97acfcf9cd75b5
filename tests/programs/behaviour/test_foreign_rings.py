"""Every way to an io_uring ring that farfence did not set up, and so could not restrict."""

import ctypes
import errno
import os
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


@pytest.mark.parametrize("in_a_run", [True, False], ids=["in a run", "with the library alone"])
def test_a_ring_taken_from_another_process_is_refused(cluster, ring, in_a_run):
    argv = [*(cluster.prefix(limit="8M") if in_a_run else []), PROGRAM, "taken", str(ring[0])]
    output = subprocess.check_output(argv, input=ring[1], env=cluster.env(), timeout=60)
    assert output == b"Permission denied\n"


def test_an_earlier_ring_without_a_descriptor_is_refused(cluster):
    assert execute([PROGRAM, "registered"], env=cluster.env()).stdout == "Permission denied\n"


def test_attaching_is_refused_while_the_kernel_polls_a_ring_without_a_descriptor(cluster):
    assert "open it later" in execute([PROGRAM, "polled"], env=cluster.env()).stdout
