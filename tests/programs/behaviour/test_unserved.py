"""What has far memory but no partition is stopped. It never reads zeros."""

import errno
import signal
import sys
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, process_state, wait_until, waits_for_a_page
from machines import IO_SETUP, IO_URING_SETUP, KILL, faking

UNSERVED = BUILD / "tests/programs/unserved"
WITHOUT_RINGS = faking(IO_URING_SETUP, error=errno.EPERM)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache="16M", donor_size="1G")


def has_thread_waiting(pid):
    return any(waits_for_a_page(thread.name) for thread in Path(f"/proc/{pid}/task").iterdir())


def start_vfork(cluster):
    parent = cluster.start([UNSERVED, "vfork"])
    return parent, int(parent.stdout.readline())


def test_an_unexpected_child_is_killed_before_a_restart_can_let_go_of_it(cluster):
    assert cluster.start([UNSERVED, "fork"]).wait(timeout=30) == signal.SIGKILL
    wait_until(lambda: "had far memory but no partition" in cluster.logs()["host0"])


def test_a_child_of_vfork_waits_for_the_host_daemon(cluster):
    parent, _ = start_vfork(cluster)
    cluster.kill("host0")
    print(file=parent.stdin, flush=True)
    cluster.up()
    assert parent.stdout.read() == "text: far\n"


def test_a_child_of_vfork_ends_with_its_parent(cluster):
    parent, child = start_vfork(cluster)
    parent.kill()
    wait_until(lambda: process_state(child) is None)
    wait_until(lambda: f"killed process {child}" in cluster.logs()["host0"])


def test_a_child_of_clone_ends_with_its_parent(cluster):
    parent = cluster.start([UNSERVED, "clone"])
    child = int(parent.stdout.readline())
    parent.kill()
    wait_until(lambda: process_state(child) is None)


@pytest.mark.parametrize("machine", [[], WITHOUT_RINGS], ids=["rings", "no rings"])
@pytest.mark.parametrize("waits_already", [False, True])
@pytest.mark.parametrize("kind", ["vfork", "reader", "clone"])
def test_a_child_whose_parent_dies_unseen_waits_and_the_next_daemon_kills_it(cluster, kind, waits_already, machine):
    parent = cluster.start([*machine, UNSERVED, kind])
    child = int(parent.stdout.readline())
    cluster.kill("host0")
    if waits_already:
        print(file=parent.stdin, flush=True)
        wait_until(lambda: waits_for_a_page(child))
    parent.kill()
    parent.wait()
    print(file=parent.stdin, flush=True)
    time.sleep(0.3)  # A ring lets go of its files a little after its end.
    wait_until(lambda: waits_for_a_page(child))
    cluster.up()
    wait_until(lambda: f"killed process {child}" in cluster.logs()["host0"])
    assert parent.stdout.read() == ""


@pytest.mark.parametrize("machine", [[], WITHOUT_RINGS], ids=["rings", "no rings"])
def test_so_does_the_child_of_a_process_with_stripes(cluster, machine):
    test_a_child_whose_parent_dies_unseen_waits_and_the_next_daemon_kills_it(
        cluster, "clone", waits_already=False, machine=["env", "LARGE=1", *machine])


@pytest.mark.parametrize("machine", [[], WITHOUT_RINGS], ids=["rings", "no rings"])
def test_a_process_that_dies_unseen_writes_no_zeros(cluster, machine):
    for _ in range(5):
        program = cluster.start([*machine, UNSERVED, "threads"])
        program.stdout.readline()
        cluster.kill("host0")
        print(file=program.stdin, flush=True)
        wait_until(lambda: has_thread_waiting(program.pid))
        time.sleep(0.05)  # The others queue for the pipe, and will not notice the signal until they have it.
        program.kill()
        assert program.stdout.read() == ""
        cluster.up()


def test_the_next_daemon_kills_an_orphan_that_has_threads(cluster):
    parent = cluster.start([UNSERVED, "pair"])
    child = int(parent.stdout.readline())
    cluster.kill("host0")
    parent.kill()
    parent.wait()
    print(file=parent.stdin, flush=True)
    wait_until(lambda: waits_for_a_page(child))
    cluster.up()
    wait_until(lambda: process_state(child) is None, 5, what="the orphan to end")


@pytest.mark.known_bug("reader-of-a-dead-process-waits", shows="the reader to end")
def test_a_reader_of_another_process_goes_on_if_that_dies_unseen(cluster):
    target = cluster.start([UNSERVED, "address"])
    address = target.stdout.readline().strip()
    cluster.kill("host0")
    reader = cluster.spawn([sys.executable, "-c", f"""
from ctypes import CDLL, addressof, c_long
word = c_long()
CDLL(None).process_vm_readv({target.pid}, (c_long * 2)(addressof(word), 1), 1, (c_long * 2)({address}, 1), 1, 0)
"""])
    wait_until(lambda: waits_for_a_page(reader.pid))
    target.kill()
    target.wait()
    cluster.up()
    wait_until(lambda: reader.poll() is not None, 5, what="the reader to end")


def test_the_next_daemon_spares_a_child_whose_parent_lives(cluster):
    parent, _ = start_vfork(cluster)
    cluster.kill("host0")
    cluster.up()
    time.sleep(1.5)
    print(file=parent.stdin, flush=True)
    assert parent.stdout.read() == "text: far\n"


def test_the_next_daemon_spares_a_process_that_only_looks_like_an_orphan(cluster):
    """It has one thread, memory under a userfaultfd of its own, and a copy of the channel of an ended process."""
    program = cluster.start([UNSERVED, "address"])
    program.stdout.readline()
    maps = Path(f"/proc/{program.pid}/maps").read_text().splitlines()
    channel = next(line.split()[0] for line in maps if "/memfd:farfence" in line)
    lookalike = cluster.spawn([UNSERVED, "lookalike", f"/proc/{program.pid}/map_files/{channel}"])
    assert lookalike.stdout.readline()
    program.kill()
    program.wait()
    cluster.restart("host0")
    time.sleep(2)
    assert lookalike.poll() is None, "it was killed"


def test_a_filter_may_kill_for_io_uring(cluster):
    command = [*faking(IO_URING_SETUP, error=KILL), BUILD / "tests/programs/sweeper", 32]
    assert cluster.run(command, input="sweep\nfork\n").stdout.split() == ["ready", "ok", "ok"]


def test_a_program_that_may_use_neither_kind_of_asynchronous_io_is_refused(cluster):
    result = cluster.run([*WITHOUT_RINGS, *faking(IO_SETUP, error=errno.EPERM), "/bin/true"], check=False,
                         attach="at-once")
    assert result.returncode == 126 and "paging needs io_setup" in result.stderr
