"""Machines on which far memory cannot work, or not by the usual way. Each works, or names the remedy."""

import errno
import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, FARFENCE, execute, farfence
from machines import IOCTL, MBIND, PIDFD_GETFD, PROCESS_MADVISE, USERFAULTFD, after, faking

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SWEEPER = BUILD / "tests/programs/sweeper"
UFFDIO_COPY, UFFDIO_MOVE, UFFDIO_WRITEPROTECT = 0xC028AA03, 0xC028AA05, 0xC018AA06

WITHOUT_DEVICE = after("mount --bind /dev/shm /mnt; mount -t tmpfs none /dev; mknod -m 666 /dev/null c 1 3;"
                       "mkdir /dev/shm; mount --bind /mnt /dev/shm")
WITHOUT_CALL = faking(USERFAULTFD, error=errno.EPERM)  # As with vm.unprivileged_userfaultfd=0, or in a container.


@pytest.fixture
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("c")
    yield path
    farfence("down", "--dir", path, check=False)
    shutil.rmtree(path)


def up(machine, directory):
    return execute([*machine, FARFENCE, "up", "--dir", directory, "--cache=16M", "--donor-size=256M"], check=False)


@pytest.mark.parametrize("machine, words", [
    (faking(IOCTL, UFFDIO_COPY), "cannot install a write-protected page"),
    (faking(IOCTL, UFFDIO_WRITEPROTECT), "cannot lift protection"),
    (faking(IOCTL, UFFDIO_MOVE), "cannot move a page"),
    (faking(PIDFD_GETFD, error=errno.EPERM), "cannot take descriptors with pidfd_getfd"),
    (WITHOUT_DEVICE, "pass the device into this container"),
    (after("mount --bind /dev/null /dev/userfaultfd"), "pass the real device in"),
    (["setpriv", "--bounding-set=-sys_ptrace"], "needs CAP_SYS_PTRACE"),
    (["setpriv", "--bounding-set=-sys_admin"], "needs CAP_SYS_ADMIN"),
], ids=["copy", "protection", "move", "takeover", "no device", "wrong device", "no tracing", "no page maps"])
def test_a_host_does_not_start(machine, words, directory):
    result = up(machine, directory)
    assert result.returncode == 1 and words in result.stderr


@pytest.mark.parametrize("machine", [WITHOUT_CALL, WITHOUT_DEVICE, WITHOUT_DEVICE + WITHOUT_CALL],
                         ids=["call", "device", "both"])
def test_only_the_host_needs_the_device_and_nothing_needs_the_call(machine, directory):
    assert up(WITHOUT_CALL, directory).returncode == 0
    without_capabilities = ["setpriv", "--bounding-set=-all"]
    command = [*machine, *without_capabilities, FARFENCE, "run", "--dir", directory, "--", SWEEPER, 32]
    assert execute(command, input="sweep\nfork\n").stdout.split() == ["ready", "ok", "ok"]


def test_a_program_that_may_not_look_for_held_pages_is_refused_at_once(cluster):
    """Whatever the machine has now, it may come to hold some."""
    forbidding = faking(MBIND, error=errno.EPERM)
    for command in ([*forbidding, BUILD / "examples/squares"], [*forbidding, *cluster.prefix(), "true"],
                    [*cluster.prefix(attach="at-once"), *forbidding, "true"]):
        result = execute(command, check=False, env=cluster.env())
        assert result.returncode != 0 and "mbind is forbidden" in result.stderr


def test_pages_leave_without_process_madvise(cluster):
    """As in Linux 6.12."""
    result = cluster.run([*faking(PROCESS_MADVISE, error=errno.EINVAL), SWEEPER, 32], input="sweep\n", limit="8M")
    assert result.stdout.split() == ["ready", "ok"]


@pytest.mark.skipif(not Path("/sys/kernel/mm/ksm").exists(), reason="the kernel merges no pages")
@pytest.mark.parametrize("inherited", [True, False])
def test_far_memory_is_never_mergeable(inherited, cluster):
    """tests/guest shows the writes that would be lost."""
    merge = "import ctypes, os, sys; ctypes.CDLL(None).prctl(67, 1, 0, 0, 0);"
    before = [sys.executable, "-c", merge + "os.execv(sys.argv[1], sys.argv[1:])"] if inherited else []
    show = ("" if inherited else merge) + "print(open('/proc/self/smaps').read())"
    flags = re.findall("VmFlags:(.*)",
                       execute([*before, *cluster.prefix(attach="at-once"), sys.executable, "-c", show]).stdout)
    far = [line.split() for line in flags if "uw" in line.split()]
    assert far and not any("mg" in words for words in far)
    assert not inherited or any("mg" in line.split() for line in flags)
