"""Pages that the kernel holds without a pin stay, however the descriptor came. FUSE is real here."""

import errno
import os
import socket
import subprocess

import pytest

from local_cluster import BUILD, execute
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


@pytest.mark.known_bug("unknown-holder-loses-its-pages", shows="page [0-3] at .* holds", depends_on_timing=True)
def test_under_a_holder_that_shows_no_sign(cluster, tmp_path):
    """The bug hides while anybody on the machine has a mount that is a sign."""
    assert execute([*cluster.prefix(), SERVER, tmp_path, "signless"]).stdout == ""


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
