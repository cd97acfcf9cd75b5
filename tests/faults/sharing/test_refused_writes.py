"""With `--commit touch`, a lack of room ends as the manual says, and kills only where the manual says so."""

import signal
import time

import pytest

from actors import Actor
from fleets import await_memory
from local_cluster import MiB
from record import anonymous_bytes


@pytest.mark.timed
def test_a_handler_that_takes_a_while_to_free_memory_may_go_on(make_rig):
    rig = make_rig(donor_mib=100)
    await_memory(rig)
    Actor(rig, "job", "fill 64 8", "map 64 8", "free-former-at-sigbus 750000", "write", "read", commit="touch")


@pytest.mark.timed
def test_a_later_write_to_a_refused_block_fails_quickly(rig):
    job = Actor(rig, "job", "map 64", commit="touch", commit_limit="32M")
    assert job.ask("write") == "SIGBUS"
    time.sleep(1.5)
    began = time.monotonic()
    assert job.ask(f"write-page {job.do('written') * 256 + 2}") == "SIGBUS"
    assert (took := time.monotonic() - began) < 1.5, f"the second refusal took {took:.1f} s"


def test_two_threads_that_find_no_room_in_system_calls_end_the_process(rig):
    job = Actor(rig, "job", "thread 2; load 64", commit="touch", commit_limit="32M")
    end = job.answer(patience=12)
    assert end != "no answer", "the process lives on"
    assert end in [f"ended with status {-number}" for number in (signal.SIGKILL, signal.SIGBUS)]


def test_an_mremap_with_nearly_enough_room_succeeds_or_fails(rig):
    for cache_mib in 8, 16, 24:
        for room_mib in range(60, 132, 4):
            job = Actor(rig, "job", "map 256", "write 32", commit="touch", limit=f"{cache_mib}M",
                        commit_limit=f"{room_mib}M")
            assert (answer := job.ask("move")) in (0, "ENOMEM"), f"mremap {answer}"
            job.do("read 32")
            job.kill()


def test_an_mremap_takes_no_room_for_what_was_only_read(rig):
    Actor(rig, "job", "map 256 64", "read", "write 8", "move", "read", commit="touch", commit_limit="64M")


def test_an_mlock_that_lacks_room_fails(rig):
    job = Actor(rig, "job", "map 64", "write-page 0", "map 8", commit="touch", commit_limit="8M", reserve="32M")
    assert job.ask("lock") == "ENOMEM"
    job.do("read")


def test_room_that_was_taken_ahead_is_still_given_back_after_an_mlock(rig):
    Actor(rig, "job", "map 1024", "write 160", "map 1", "lock", "fill 44", commit="touch", commit_limit="232M",
          reserve="8M", attach="at-once")


@pytest.mark.known_bug("huge-mapping-is-partly-local", shows="it was granted in local memory")
def test_the_end_of_a_huge_mapping_is_limited_too(rig):
    job = Actor(rig, "job", commit="touch", limit="4M")
    answer = job.ask(f"map {300 << 10}; write-page {200 << 18} {64 << 8}")
    assert answer in (0, "ENOMEM", "SIGBUS")
    assert anonymous_bytes(job.pid) < 32 * MiB, "it was granted in local memory"
