"""What local users and other hosts cannot do. src/net/security_test.cpp covers the wire."""

import contextlib
import os
import resource
import select
import socket
import struct
import subprocess

import pytest

from hosts.test_reboots import command_to_free_boots
from local_cluster import FARFENCE, MiB, execute, farfence, flags, wait_until
from record import Recorder
from users import NOBODY, as_nobody


def test_a_user_can_read_no_key_page_table_store_or_channel(rig):
    recorder = rig.recorder()
    files = [rig.dir / "key", *rig.dir.glob("*.identity/*"), *rig.memory.glob("*.state/*"),
             *map(rig.store, rig.donors)]
    channels = [link.path for link in os.scandir(f"/proc/{recorder.process.pid}/map_files")
                if "farfence-channel" in os.readlink(link)]
    assert len(files) >= 8 and channels
    for path in files + channels:
        assert execute(["test", "-r", path, "-o", "-w", path], check=False, **NOBODY).returncode == 1, path


def test_stores_and_logs_hold_no_page_or_key_in_the_clear(rig):
    marker = "a page in the clear "
    holder = rig.start(["/usr/bin/python3", "-c", f"text = {marker!r} * 1000000; print(flush=True); input()"],
                       limit="4M")
    holder.stdout.readline()
    assert rig.counter("pages_written") > 4000
    for donor in rig.donors:
        with open(rig.store(donor), "rb") as file:
            assert marker.encode() not in file.read(64 * MiB)
    key = (rig.dir / "key").read_bytes().strip()
    assert not any(form in log.encode() for log in rig.logs().values() for form in (key, key.hex().encode()))


@pytest.mark.at_once
def test_the_operator_bounds_what_a_user_may_reserve(make_rig):
    rig = make_rig(user_reserve_limit="16M")
    first = rig.spawn([*as_nobody(rig, reserve="12M"), "sh", "-c", "echo; read line"], **NOBODY)
    assert first.stdout.readline()
    refused = execute([*as_nobody(rig, reserve="8M"), "true"], check=False, **NOBODY)
    assert refused.returncode == 125 and "lets a user reserve" in refused.stderr
    execute([*as_nobody(rig, reserve="4M"), "true"], **NOBODY)


def test_the_operator_bounds_what_a_user_may_commit_over_all_runs(make_rig):
    rig = make_rig(user_commit_limit="128M")
    hold = ["/usr/bin/python3", "-c",
            "import mmap, sys; held = mmap.mmap(-1, 80 << 20, mmap.MAP_PRIVATE); print(flush=True); sys.stdin.read()"]

    def is_granted(words, **user):
        outcome = execute([*words, *hold], input="", check=False, **user)
        assert outcome.returncode == 0 or "Cannot allocate memory" in outcome.stderr, outcome.stderr
        return outcome.returncode == 0

    first = rig.spawn([*as_nobody(rig), *hold], **NOBODY)
    of_root = rig.start(hold)
    assert first.stdout.readline() and of_root.stdout.readline()
    assert not is_granted(as_nobody(rig), **NOBODY)
    assert is_granted(as_nobody(rig), **{**NOBODY, "user": 65533})
    assert is_granted(rig.prefix())
    rig.restart("host0")
    rig.await_health()
    assert not is_granted(as_nobody(rig), **NOBODY)
    first.kill()
    wait_until(lambda: is_granted(as_nobody(rig), **NOBODY))


@pytest.mark.at_once
def test_a_user_cannot_keep_a_service_from_its_standing_reservation(make_rig):
    rig = make_rig(reservations=["graph=32M", "own=8M@nobody"], user_reserve_limit="1M")
    refused = execute([*as_nobody(rig, name="graph"), "true"], check=False, **NOBODY)
    assert refused.returncode == 125 and "standing reservation" in refused.stderr
    own = rig.spawn([*as_nobody(rig, name="own"), "sh", "-c", "echo; read line"], **NOBODY)
    assert own.stdout.readline()
    rig.recorder("graph", limit=0)
    assert {each["name"]: each["reserved_bytes"] for each in rig.partitions()} == {"graph": 32 * MiB, "own": 8 * MiB}


@pytest.mark.at_once
def test_a_pause_of_the_daemon_breaks_off_no_handshake(rig):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller:
        caller.connect(str(rig.socket()))
        rig.run(["true"])  # Callers are taken in turn, so the daemon now waits for the first one's greeting.
        rig.pause("host0")
        rig.resume("host0")
        assert not select.select([caller], [], [], 0.5)[0]


@contextlib.contextmanager
def silent_callers(rig):
    """Root has as many handshakes under way as the daemon lets it."""
    with contextlib.ExitStack() as callers:
        for _ in range(520):
            last = callers.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            last.connect(str(rig.socket()))
        assert select.select([last], [], [], 20)[0], "the last caller is not turned away"
        yield


@pytest.mark.at_once
def test_a_program_waits_its_turn_behind_a_burst_of_its_users(rig):
    with silent_callers(rig):
        late = rig.start(["true"], name="late")
        with contextlib.suppress(subprocess.TimeoutExpired):
            late.wait(timeout=1)
    assert late.wait(timeout=30) == 0


@pytest.mark.at_once
def test_one_users_silent_callers_leave_the_daemon_descriptors_for_another(rig):
    resource.prlimit(rig.pid("host0"), resource.RLIMIT_NOFILE, (512, 512))
    with silent_callers(rig):
        execute([*as_nobody(rig), "true"], timeout=20, **NOBODY)


def test_bad_and_idle_callers_do_not_shut_the_door(rig):
    recorder = rig.recorder().do("work")
    greetings = [b"x", bytes(120), b"\xff" * 120, b"x" * 100000, *(struct.pack("II112x", 1, n) for n in range(5))]
    callers = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(100)]
    for caller in callers:
        caller.settimeout(20)
        caller.connect(str(rig.socket()))
    for caller, greeting in zip(callers, greetings):
        caller.send(greeting)
        assert caller.recv(1024)
    rig.recorder()
    recorder.await_progress()
    for caller in callers:
        caller.close()
    rig.verify()


def test_a_host_that_takes_anothers_name_frees_none_of_its_extents(rig):
    """Both number their copies from one, and the second even starts again as if rebooted."""
    rig.recorder().do("work")
    rig.add_host(name="host0", cache="16M")
    for _ in range(2):
        rig.await_health()
        rig.recorder(host=1).kill()
        rig.restart("host1", empty=True)
    rig.await_health()
    rig.cli(*command_to_free_boots(rig))
    rig.wait_for(lambda status: status["committed_bytes"] == 64 * MiB)
    rig.verify()


def test_a_host_with_another_key_is_granted_nothing(rig):
    farfence("keygen", rig.dir / "other.key")
    stranger = rig.spawn([FARFENCE, "host", *flags(
        config="/dev/null", key_file=rig.dir / "other.key", seeds=rig.address("donor0"), listen=rig.address("host1"),
        cache="16M", socket=rig.socket(1), state_dir=rig.memory / "stranger", identity_dir=rig.dir / "stranger")])
    rig.wait_for(lambda _: rig.socket(1).exists())
    assert rig.recorder(host=1).refusals() == ["replicas"]
    status = rig.status()
    assert status["committed_bytes"] == 0 and len(status["hosts"]) == 1 and stranger.poll() is None


def test_by_default_every_socket_is_on_loopback(own_network, make_cluster, tmp_path):
    """For a local cluster at work, and for daemons that are given no address."""
    cluster = make_cluster()
    common = flags(config="/dev/null", key_file=cluster.dir / "cluster.key", seeds="127.0.0.1:7400")
    memory = cluster.dir / "run"
    cluster.spawn([FARFENCE, "donor", *common,
                   *flags(size="64M", store=memory / "lone.store", identity_dir=cluster.dir / "lone-donor.identity")])
    cluster.spawn([FARFENCE, "host", *common, *flags(cache="16M", socket=memory / "sockets/lone.sock",
                                                     state_dir=memory / "lone.state", identity_dir=tmp_path)])
    cluster.spawn([FARFENCE, "metrics", *common])
    Recorder(tmp_path, cluster.socket(), "recorder", 1, spawn=cluster.spawn, limit=4 * MiB)

    def bound():
        return [line.split()[4] for line in execute(["ss", "-Hlnut"]).stdout.splitlines()]

    wait_until(lambda: {"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"} <= set(bound()))
    assert [address for address in bound() if not address.startswith("127.")] == []
