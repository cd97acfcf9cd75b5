"""Donors keep two copies among themselves while a host's daemon is away, or cannot repair."""

import contextlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import store
from local_cluster import MiB, farfence, flags, wait_until
from record import PATIENCE
from rig import Rig
from donors.test_ailing import rules

# The least time between two losses. It is otherwise what the rescue takes, which is about 15 s.
APART = float(os.environ.get("FARFENCE_LOSSES_APART", 0))

# Writes 96 MiB, and discards a page of each.
DISCARDER = """
import mmap
memory = mmap.mmap(-1, 96 << 20, flags=mmap.MAP_PRIVATE)
for page in range(0, len(memory), 1 << 16):
    memory[page] = 1
for page in range(0, len(memory), 1 << 20):
    memory.madvise(mmap.MADV_DONTNEED, page, mmap.PAGESIZE)
print("ready", flush=True)
input()
"""

# Frees an extent for each line that it reads.
SHRINKER = """
import mmap, sys
pieces = [mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE) for _ in range(64)]
print("ready", flush=True)
for _ in sys.stdin:
    pieces.pop().close()
"""


def await_rescue(rig, ended=frozenset()):
    """Until two living donors have the latest version of each page that any of them has, by their stores' bytes.

    No two copies need be alike: each of the host's own may have missed a write that the other has. And what the
    host freed just before it went may vanish later. If any other page does, its program's last reading shows that.
    `ended` has the tickets of an earlier boot, which donors keep too.
    """
    def is_safe(copies):
        if len(copies) < 2:
            return False
        *_, second, latest = np.sort(np.array(copies, np.uint64), axis=0)
        return (second == latest).all()

    def rescued():
        held = [store.extents(rig.store(donor)) for donor in rig.donors if donor in rig.alive()]
        extents = set().union(*held) - ended
        return extents and all(is_safe([each[ticket] for each in held if ticket in each]) for ticket in extents)

    wait_until(rescued, PATIENCE, what="donors to rescue every extent")


def destroy(rig, donor):
    rig.kill(donor)
    rig.store(donor).unlink()


@pytest.mark.parametrize("absence", ["killed", "paused"])
def test_two_donors_are_destroyed_in_turn(make_rig, absence):
    rig = make_rig(donors=4, donor_mib=1024)  # The last two have room for forks.
    rig.clean_recorder("at-rest", size=96 * MiB)
    busy = rig.recorder(size=96 * MiB, roles="rwsf").do("work")
    busy.await_progress()
    rig.kill("host0") if absence == "killed" else rig.pause("host0")
    first, second = [set(store.extents(rig.store(donor))) for donor in rig.donors[:2]]
    assert first & second, "nothing depends on the rescue"

    destroy(rig, "donor0")
    earliest = time.monotonic() + APART
    rig.restart("donor1")  # It needs to remember nothing but its store.
    await_rescue(rig)
    time.sleep(max(0, earliest - time.monotonic()))
    destroy(rig, "donor1")

    rig.start_node("host0") if absence == "killed" else rig.resume("host0")
    busy.await_progress()
    rig.verify()
    rig.wait_for(lambda status: not any(donor.get("committed_bytes") for donor in status["donors"]))


def test_a_returning_host_needs_no_room_beyond_the_rescues(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    rig.clean_recorder(size=100 * MiB)
    rig.kill("host0")
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.start_node("host0")
    rig.verify()


def count_copies(rig):
    return sum(store.holdings(rig.store(donor))["copies"].total() for donor in rig.donors)


@contextlib.contextmanager
def repeating(step, interval):
    ended = threading.Event()

    def repeat():
        while not ended.wait(interval):
            step()

    with ThreadPoolExecutor() as pool:
        repeats = pool.submit(repeat)
        try:
            yield
        finally:
            ended.set()
            repeats.result()


@contextlib.contextmanager
def failing_to_start(rig):
    """Each daemon ends as soon as a donor has answered it."""
    def answers():
        return rig.logs()["host0"].count(" is up")

    def try_to_start():
        before = answers()
        rig.start_node("host0")
        wait_until(lambda: answers() > before)
        rig.kill("host0")

    rig.kill("host0")
    with repeating(try_to_start, 0.1):
        yield
    rig.start_node("host0")


@contextlib.contextmanager
def cut_off(rig, donors, both_ways):
    rig.cut(donors, ["host0"], both_ways)
    yield
    rig.heal()


HANDICAPS = {
    "fails to start": failing_to_start,
    "crashes": lambda rig: repeating(lambda: rig.restart("host0"), 2),
    "firewalled": lambda rig: rules("input", "ip saddr 127.0.2.1 ip daddr 127.0.1.0/24 udp dport != 7400 drop"),
    "deaf": lambda rig: cut_off(rig, rig.donors, both_ways=False),
    "half cut off": lambda rig: cut_off(rig, rig.donors[:3], both_ways=True),
}


@pytest.mark.parametrize("handicap", HANDICAPS)
def test_a_host_that_is_heard_but_cannot_repair(rig, handicap):
    rig.clean_recorder(size=96 * MiB)
    with HANDICAPS[handicap](rig):
        destroy(rig, "donor0")
        await_rescue(rig)
        destroy(rig, "donor1")
    rig.verify()


@pytest.mark.at_once
def test_frees_do_not_pass_for_repair(make_rig):
    rig = make_rig(donors=3, donor_mib=1024)
    rig.clean_recorder(size=48 * MiB)
    shrinker = rig.start([sys.executable, "-c", SHRINKER], limit="4M")
    assert shrinker.stdout.readline() == "ready\n"
    with HANDICAPS["deaf"](rig), repeating(lambda: print(file=shrinker.stdin, flush=True), 1.5):
        destroy(rig, "donor0")
        await_rescue(rig)
    rig.verify()


@pytest.mark.parametrize("new_copy", ["unfilled", "outdated"])
def test_the_only_other_donor_has_a_copy_that_lacks_pages(make_rig, new_copy):
    rig = make_rig(donors=3)
    recorder = rig.clean_recorder(size=48 * MiB, roles="w")
    if new_copy == "outdated":
        old_store = rig.copy_store("donor1")
        recorder.do("work").await_progress()
        recorder.do("clean")
        rig.kill("host0", "donor1")
        old_store.replace(rig.store("donor1"))
        rig.start_node("donor1")
        destroy(rig, "donor0")
    else:
        rig.cut(["donor1"], ["donor2"])  # So the host cannot have its new copies filled.
        destroy(rig, "donor0")
        recorder.do("work").await_progress()
        rig.kill("host0")
        rig.heal()
    await_rescue(rig)


class OneSeed(Rig):
    def _fleet_flags(self):
        return flags(config="/dev/null", key_file=self.dir / "key", seeds=[self.address("donor0")])


def test_donors_that_restart_after_their_only_seed_is_lost_find_each_other(own_network, make_cluster):
    rig = make_cluster(OneSeed, donors=3)
    rig.clean_recorder(size=48 * MiB)
    rig.await_members()
    rig.kill("host0")
    destroy(rig, "donor0")
    rig.restart("donor1", "donor2")
    await_rescue(rig)


def test_an_only_seed_that_was_forgotten_can_join_again(own_network, make_cluster):
    rig = make_cluster(OneSeed, donors=3)
    rig.await_members()
    destroy(rig, "donor0")
    by_another = flags(config="/dev/null", key_file=rig.dir / "key", seeds=[rig.address("donor1")])
    wait_until(lambda: farfence("forget", *by_another, "donor0", "--force", check=False).returncode == 0, PATIENCE)
    rig.start_node("donor0")
    rig.wait_for(lambda status: len(status["donors"]) == 3 and len(status["hosts"]) == 1)


def test_a_donor_that_missed_the_hosts_reboot_takes_rescues(make_rig):
    rig = make_rig(donors=3)
    earlier = rig.clean_recorder("earlier")
    rig.kill("donor2")
    earlier.finish()
    rig.restart("host0", empty=True)
    wait_until(lambda: [view["state"] for view in rig.node("host0").get("donors", [])].count("up") == 2)
    ended = {ticket for donor in rig.donors for ticket in store.extents(rig.store(donor))}
    rig.clean_recorder(size=48 * MiB)
    rig.kill("host0")
    rig.start_node("donor2")
    destroy(rig, "donor0")
    await_rescue(rig, ended)
    destroy(rig, "donor1")
    for node in "donor0", "donor1", "host0":
        rig.start_node(node)
    rig.verify()


def test_a_donor_that_keeps_restarting_holds_up_no_rescue(rig):
    rig.clean_recorder(size=96 * MiB)
    rig.kill("host0")
    with repeating(lambda: rig.restart("donor3"), 4):
        destroy(rig, "donor0")
        await_rescue(rig)


def test_copies_that_differ_in_discarded_pages_take_no_more_room(rig):
    program = rig.start([sys.executable, "-c", DISCARDER], limit="1M")
    assert program.stdout.readline() == "ready\n"
    rig.restart("donor0", empty=True)
    rig.await_health()
    rig.kill("host0")
    before = count_copies(rig)
    await_rescue(rig)
    assert count_copies(rig) <= before, "donors made needless rescues"


def test_rescues_give_their_room_back_when_the_missing_donor_returns(rig):
    rig.clean_recorder(size=96 * MiB)
    rig.kill("host0")
    before = count_copies(rig)
    rig.kill("donor0", signal_number=signal.SIGTERM)
    await_rescue(rig)
    rig.restart(*rig.donors[1:])
    rig.start_node("donor0")
    wait_until(lambda: count_copies(rig) <= before, PATIENCE, what="third copies to be freed")
    rig.start_node("host0")
    rig.verify()
