"""What release 0.6.0 has left is refused before any harm, with the steps. The tests write what it would have."""

import contextlib
import json
import os
import socket
import struct

import pytest

import layouts
from actors import Actor, fill_donors
from cache.test_live_settings import set_host
from fleets import await_memory
from local_cluster import execute
from runs import start_host

LAYOUTS = json.loads((layouts.RECORDS / "0.6.1.json").read_text())
NONE, INVALID = (LAYOUTS["channel::Refusal"]["values"][name] for name in ("none", "invalid"))


def offset_of(record, member):
    return LAYOUTS[record]["members"][member][0]


def overwrite(path, record, member, value=b""):
    """Returns what was there."""
    offset, size, _ = LAYOUTS[record]["members"][member]
    with open(path, "r+b") as file:
        before = os.pread(file.fileno(), size, offset)
        os.pwrite(file.fileno(), value.ljust(size, b"\0"), offset)
    return before


@contextlib.contextmanager
def overwritten(path, record, member, value=b""):
    before = overwrite(path, record, member, value)
    yield
    overwrite(path, record, member, before)


def page_table_of(rig, pid):
    def pid_in(path):
        with open(path, "rb") as file:
            return struct.unpack("i", os.pread(file.fileno(), 4, offset_of("host::ClientRecord", "pid")))[0]

    [path] = [path for path in rig.memory.glob("host0.state/partition-*") if pid_in(path) == pid]
    return path


def assert_host_refuses(rig, steps):
    checked = execute(rig.command_of("host0", check_config=True), check=False)
    assert checked.returncode != 0 and steps in checked.stderr
    assert start_host(rig) not in (None, 0) and steps in rig.logs()["host0"]


def test_its_state_is_refused(rig):
    rig.recorder().do("work")
    rig.kill("host0")
    with overwritten(rig.memory / "host0.state/host", "host::HostRecord", "release", b"0.6.0"):
        assert_host_refuses(rig, "last used by release 0.6.0; upgrade this host to 0.6.1 first")
    assert start_host(rig) is None
    rig.verify()


def test_a_process_whose_pages_it_sealed_keeps_the_daemon_out_only_while_it_lives(rig):
    early, _ = rig.recorder("early").do("work"), rig.recorder("other").do("work")
    rig.kill("host0")
    page_table = page_table_of(rig, early.process.pid)
    with overwritten(page_table, "host::PartitionRecord", "needs"):
        assert_host_refuses(rig, f"keep the daemon of 0.6.1 until you have restarted their runs: {early.process.pid}")
    assert start_host(rig) is None
    rig.await_progress()

    rig.kill("host0")
    overwrite(page_table, "host::PartitionRecord", "needs")
    early.kill()
    assert start_host(rig) is None
    rig.verify()


def test_its_daemon_is_told_that_it_cannot_take_over(rig):
    with open(rig.memory / "host0.state/host", "rb") as host:
        assert os.pread(host.fileno(), 8, offset_of("host::HostRecord", "needs")) == struct.pack("Q", 1)


@pytest.mark.parametrize("purpose, is_small, needs, refusal", [
    ("open_run", True, 0, INVALID), ("attach", False, 0, INVALID), ("attach", True, 1, INVALID),
    ("attach", True, 0, NONE)], ids=["launcher", "library", "in a new run", "small process of an old run"])
def test_its_library_is_refused_unless_that_comes_too_late(rig, purpose, is_small, needs, refusal):
    hello, spec = bytearray(LAYOUTS["channel::Hello"]["size"]), offset_of("channel::Hello", "spec")
    struct.pack_into("II16s3s", hello, 0, 8, LAYOUTS["channel::Purpose"]["values"][purpose], os.urandom(16), b"old")
    struct.pack_into("5s", hello, offset_of("channel::Hello", "release"), b"0.6.0")
    struct.pack_into("Q", hello, spec + offset_of("channel::RunSpec", "attaches_late"), is_small)
    struct.pack_into("Q", hello, spec + offset_of("channel::RunSpec", "needs"), needs)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller:
        caller.connect(str(rig.socket()))
        caller.send(hello)
        answer, reason = struct.unpack_from("I252s", caller.recv(1024))
    assert answer == refusal
    assert (b"the library is of release 0.6.0" in reason) == (refusal == INVALID)


@pytest.mark.parametrize("is_early", [False, pytest.param(True, marks=pytest.mark.known_bug(
    "upgraded-run-forgets-its-own-room", shows="ENOMEM"))])
def test_a_run_falls_back_on_its_own_room_after_an_upgrade(make_rig, is_early):
    rig = make_rig(donors=4, donor_mib=152, reservations="graph=8M+52M")
    await_memory(rig)
    graph = Actor(rig, "graph", "take 4", reserve_room="52M", attach="at-once")
    rig.kill("host0")
    if is_early:
        [terms] = rig.memory.glob("host0.state/run-*/terms")
        overwrite(terms, "host::RunRecord", "asked_room_bytes")
    assert start_host(rig) is None
    rig.await_health()
    set_host(rig, "--unreserve=graph")
    fill_donors(rig)
    graph.do("take 40")
