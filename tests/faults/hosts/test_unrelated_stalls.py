"""No access waits for a second because of something that has nothing to do with its page."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from local_cluster import SLOWNESS, MiB, execute, wait_until
from record import CLIENTS, PATIENCE
from runs import next_line, tell
from hosts.test_identity import Machines
from hosts.test_copied_disks import copy_state_between_writes


def start_stopwatch(rig, mib, threads=1, pinned_mib=0, patience=PATIENCE, **terms):
    stopwatch = rig.start([CLIENTS / "stopwatch", mib * MiB, threads, pinned_mib * MiB], **terms)
    assert next_line(stopwatch, patience) == "ok"
    return stopwatch


def assert_no_stall(stopwatch):
    longest = float(stopwatch.communicate(timeout=PATIENCE)[0])
    assert longest < SLOWNESS, f"an access waited {longest} s"


@pytest.fixture
def unread_pipe(tmp_path):
    """Gives its path, and a function that fills it."""
    def fill():
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"x")

    os.mkfifo(tmp_path / "pipe")
    pipe = os.open(tmp_path / "pipe", os.O_RDWR | os.O_NONBLOCK)
    yield tmp_path / "pipe", fill
    os.close(pipe)


@pytest.mark.timed
def test_writes_go_around_a_dead_donor_while_the_log_is_stuck(unread_pipe, make_rig):
    rig = make_rig()
    path, fill = unread_pipe
    rig.wrap("host0", ["sh", "-c", 'exec "$@" >"$0" 2>&1', path])
    rig.restart("host0")
    rig.await_health()
    stopwatch = start_stopwatch(rig, 32, limit="4M", **{"class": "latency"})
    fill()
    rig.kill("donor0")
    rig.await_health()
    assert_no_stall(stopwatch)


def test_a_donor_serves_while_its_log_is_stuck(unread_pipe, make_rig):
    rig = make_rig(donors=2)
    path, fill = unread_pipe
    fill()
    rig.wrap("donor0", ["sh", "-c", 'exec "$@" >"$0" 2>&1', path])
    rig.clean_recorder(roles="r")
    rig.restart("donor0", empty=True)
    wait_until(lambda: rig.node("donor0").get("counters", {}).get("pages_pulled"), PATIENCE, what="it to be filled")
    rig.await_health()


@pytest.mark.parametrize("node", ["host0", "donor0"])
def test_a_daemon_ends_while_its_log_is_stuck(unread_pipe, make_rig, node):
    rig = make_rig(donors=2)
    path, fill = unread_pipe
    fill()
    rig.wrap(node, ["sh", "-c", 'exec "$@" >"$0" 2>&1', path])
    rig.restart(node)
    rig.wait_for(lambda status: rig.entry(status, node).get("state") == "up")
    assert rig.spawn(rig.command_of(node)).wait(PATIENCE) == 1  # Its files are in use.
    os.kill(rig.pid(node), signal.SIGTERM)
    assert rig.await_exit(node) == 0


def test_a_daemon_aborts_while_its_log_is_stuck(unread_pipe, own_network, make_cluster):
    rig = make_cluster(Machines, donors=2)
    path, fill = unread_pipe
    rig.wrap("host0", ["sh", "-c", 'exec "$@" >"$0" 2>&1', path])
    rig.restart("host0")
    rig.await_health()
    program, original, copy = copy_state_between_writes(rig, kill=False)
    fill()
    rig.pause("host0")
    for file in filter(Path.is_file, copy.iterdir()):
        execute(["dd", "conv=notrunc,sparse", "bs=4K", f"if={file}", f"of={original / file.name}"])
    rig.resume("host0")
    tell(program, "read")
    wait_until(lambda: rig.daemon("host0").poll() is not None, PATIENCE, what="the daemon to end")
    assert rig.await_exit("host0") == -signal.SIGABRT


@pytest.mark.timed
def test_a_fault_does_not_wait_while_every_pinned_page_is_tried_again(larger_share, make_rig):
    rig = make_rig(donor_mib=3072, cache="2304M", unbacked=True)
    # The pins leave it few frames to fill its memory through, which takes minutes on crowded cores.
    stopwatch = start_stopwatch(rig, 256, pinned_mib=2112, patience=4 * PATIENCE, limit="2048M")
    time.sleep(8)
    assert_no_stall(stopwatch)


@pytest.mark.known_bug("one-of-many-threads-starves", shows="an access waited", depends_on_timing=True)
def test_each_of_many_threads_gets_its_turn_in_a_small_cache_on_a_slow_link(make_rig):
    rig = make_rig(cache="32M", link="250Mbit")
    stopwatch = start_stopwatch(rig, 8, threads=300, limit="1M")
    for terms in [{"reserve": "4M"}, {"limit": "2M"}] * 2:
        start_stopwatch(rig, 8, threads=8, **terms)
    time.sleep(5)
    assert_no_stall(stopwatch)
