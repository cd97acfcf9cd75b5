"""A copy of a store counts only for the pages that are truly its own."""

import os
import sys

import pytest

import store
from local_cluster import execute, wait_until
from losses import give_up_unknown_donors
from record import PATIENCE
from runs import ask, next_line

# At "fork" the parent leaves the bodies to its child, which then writes later pages there. Any line checks its own.
FORKER = """
import mmap, os, sys
memory = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
def fill(value):
    for page in range(0, len(memory), mmap.PAGESIZE):
        memory[page] = value
fill(1)
print("ready", flush=True)
for line in sys.stdin:
    if line == "fork\\n":
        turn, give_turn = os.pipe()
        if os.fork() == 0:
            os.read(turn, 1)
            fill(2)
            print("written", flush=True)
            os.read(turn, 1)
        for _ in range(3):
            for page in range(0, len(memory), mmap.PAGESIZE):
                if memory[page] == 1 and page % (64 * mmap.PAGESIZE) == 0:
                    memory[page + 1] += 1
        os.write(give_turn, b"x")
    else:
        print(sum(memory[page] != 1 for page in range(0, len(memory), mmap.PAGESIZE)), "are wrong", flush=True)
"""


@pytest.mark.parametrize("good_copy", ["stays", "is gone"])
def test_a_backups_records_are_older_than_its_pages(make_rig, good_copy):
    """As when a store is copied in use, or its donor is killed just after a backup has overwritten it."""
    rig = make_rig(donors=2, donor_mib=192)
    program = rig.start([sys.executable, "-c", FORKER], limit="8M")
    assert next_line(program) == "ready"
    assert ask(program, "check") == "0 are wrong"
    with open(rig.store("donor0"), "r+b") as file:
        records = os.pread(file.fileno(), store.RECORDS_BYTES, store.COPY_RECORDS)
        assert ask(program, "fork") == "written"
        rig.kill("donor0")
        os.pwrite(file.fileno(), records, store.COPY_RECORDS)
    if good_copy == "is gone":
        rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    wait_until(lambda: rig.node("donor0").get("counters", {}).get("pages_damaged"), what="foreign pages to be found")
    if good_copy == "is gone":
        give_up_unknown_donors(rig)
        wait_until(lambda: rig.node("host0").get("lost_bytes_total"), PATIENCE, what="the loss to be reported")
        return
    rig.await_health()
    rig.restart("donor1", empty=True)
    assert ask(program, "check") == "0 are wrong"


def test_a_donor_on_a_copy_of_anothers_store_is_named_and_is_used_once_it_is_emptied(make_rig):
    rig = make_rig(donors=2, donor_mib=64)
    execute(["cp", "--sparse=always", rig.store("donor0"), rig.store("donor2")])
    rig.add_donor(64)
    assert "donor0, donor2" in str(rig.await_problem("STORE_SHARED")["problems"])
    rig.outlast_grace()  # The host takes it for another address of donor0.
    rig.restart("donor2", empty=True)
    rig.wait_for(lambda status: not status["problems"] and len(rig.entry(status, "host0")["donors"]) == 3)


@pytest.mark.parametrize("twin_comes", ["first", "during the pause"])
def test_a_donor_on_a_copy_of_anothers_store_does_not_deny_its_pages(make_rig, twin_comes):
    """A host that has not heard both at once takes the twin for the other's new address, until it is emptied."""
    rig = make_rig(donors=2, donor_mib=128)
    execute(["cp", "--sparse=always", rig.store("donor0"), rig.store("donor2")])
    if twin_comes == "first":
        rig.add_donor(128)
        rig.await_problem("STORE_SHARED")
        rig.outlast_grace()
    recorder = rig.clean_recorder()
    rig.pause("donor0")
    rig.restart("donor1", empty=True)
    if twin_comes != "first":
        rig.add_donor(128)
    recorder.tell("sweep")
    rig.await_problem("HOST_BLOCKED")
    rig.outlast_grace()
    rig.resume("donor0")
    rig.outlast_grace()
    assert not rig.report_of("host0")["lost_bytes_total"], "pages that donor0 holds were called lost"
    rig.restart("donor2", empty=True)
    rig.verify()


def test_a_restorer_that_is_still_writing_shares_no_file_with_the_donor(make_rig):
    """As tar does, it puts a new file at the path, and goes on filling that."""
    rig = make_rig(donors=2, donor_mib=128)
    rig.clean_recorder()
    backup = rig.copy_store("donor0")
    with open(backup, "r+b") as restorer:
        backup.replace(rig.store("donor0"))
        wait_until(lambda: "has that name again" in rig.logs()["donor0"], what="the store to be put back")
        restorer.seek(store.BODIES)
        restorer.write(bytes(4 * store.BODY_BYTES))
    rig.restart("donor1", empty=True)
    rig.verify()
