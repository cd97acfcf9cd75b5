"""With `--commit touch`, a fork changes neither what its parent may write nor what is counted."""

import time

import pytest

from actors import BLOCK, FLUSH, Actor, Service, assert_no_stall, fill_donors
from fleets import await_write_backs, holds_within, loads
from local_cluster import MiB, wait_until


def committed_mib(rig, name):
    return sum(partition["committed_bytes"] for partition in rig.partitions(name)) // MiB


def test_all_the_room_of_a_busy_parents_child_is_counted(make_rig):
    rig = make_rig(donor_mib=4096, unbacked=True, link="100Mbit")
    for _ in range(3):
        parent = Actor(rig, "parent", f"fill 1600 {BLOCK // 3}; child", commit="touch", limit="2M")
        await_write_backs(rig, "parent", processes=2)
        assert holds_within(4, lambda: sum(loads(rig).values()) <= 2 * committed_mib(rig, "parent")), \
            "donors hold room for which nobody is charged"
        parent.kill()
        rig.wait_for(lambda status: status["committed_bytes"] == 0)


def test_a_parent_that_has_detached_keeps_its_room_and_so_does_its_child(make_rig):
    rig = make_rig(donor_mib=128)
    parent = Actor(rig, "parent", "fill 48", FLUSH, commit="touch", limit="4M")
    parent.detach()
    wait_until(lambda: len(rig.partitions()) == 1)
    parent.do("child")
    fill_donors(rig)
    assert parent.do("write", "read", "failed-children") == 0


def test_memory_that_was_cleared_keeps_its_room_through_a_fork(make_rig):
    rig = make_rig(donor_mib=128)
    owner = Actor(rig, "owner", "map 48", "clear", "helper", commit="touch", limit="4M")
    fill_donors(rig)
    owner.do("write", "read")


def test_discarding_whole_blocks_returns_their_room_though_they_are_empty(rig):
    job = Actor(rig, "job", "fill 128 8", "discard 1024 1024", commit="touch")
    wait_until(lambda: sum(each["written_bytes"] for each in wait_until(rig.partitions)) < MiB,
               what="the daemon to take note of those")
    job.do("discard 32768 32768")
    assert holds_within(3, lambda: committed_mib(rig, "job") <= 8), f"{committed_mib(rig, 'job')} MiB stay committed"


def test_a_parent_at_the_limit_for_a_process_may_rewrite_its_memory(make_rig):
    rig = make_rig(process_commit_limit="32M")
    parent = Actor(rig, "parent", "map 64", commit="touch", limit="4M")
    assert parent.ask("write") == "SIGBUS"
    parent.do(FLUSH, "child", "write-page 2048")
    assert not holds_within(1, lambda: parent.do("failed-children")), "the child was killed"


def test_a_service_that_only_reads_takes_no_room(make_rig):
    rig = make_rig(polling_cores=2)
    service = Service(rig, "service", "map 96", FLUSH, "thread 2; pid", "child", commit="touch", limit="4M")
    before = committed_mib(rig, "service")
    service.do("thread; repeat; read-any", "thread; repeat; read-again")
    assert not holds_within(6, lambda: committed_mib(rig, "service") > before + 8), "reads took room"


def test_a_rewrite_waits_through_a_long_cut_though_the_program_once_forked(rig):
    job = Actor(rig, "job", "fill 32", FLUSH, "helper", commit="touch", limit="4M")
    wait_until(lambda: len(rig.partitions()) == 1)
    rig.cut(rig.hosts, rig.donors)
    answer = job.ask("write-page 2048", patience=105)  # Longer than any first write may wait.
    assert answer == "no answer", f"the write did not wait: {answer}"
    rig.heal()
    assert job.answer() == 0


def dirty_parent_of_one(rig):
    """On a link of 100 Mbit/s its changed pages take five seconds to go out."""
    return Actor(rig, "parent", "child", "fill 32", commit="touch", attach="at-once")


@pytest.mark.timed
def test_other_threads_allocate_during_a_second_fork(make_rig):
    parent = dirty_parent_of_one(make_rig(link="100Mbit", cache="256M"))
    parent.do("thread; repeat; borrow 1; sleep 1000", "helper")
    assert_no_stall([parent], 0, "an allocation")


def test_a_second_fork_ends_though_no_donor_takes_pages(make_rig):
    rig = make_rig(link="100Mbit", cache="256M")
    parent = dirty_parent_of_one(rig)
    parent.tell("child")
    time.sleep(0.5)
    rig.kill("donor0", "donor1")
    assert parent.answer(patience=45) != "no answer", "the fork has neither returned nor failed"


def test_a_parents_write_spares_its_child_in_a_large_and_uneven_fleet(make_rig):
    rig = make_rig(donor_mib=8192, unbacked=True)
    parent = Actor(rig, "parent", "fill 32", FLUSH, "child", commit="touch", limit="4M")
    fill_donors(rig)
    rig.add_donor(8192)
    rig.await_health()
    answer = parent.ask("write")
    assert not parent.do("failed-children"), "the child was killed"
    assert answer == 0
