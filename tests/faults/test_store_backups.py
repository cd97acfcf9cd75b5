"""A copy of a store counts only for the pages that are truly its own."""

import os
import sys

import pytest

import store
from local_cluster import execute, wait_until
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
        records = os.pread(file.fileno(), store.PAGE, store.COPY_RECORDS)
        assert ask(program, "fork") == "written"
        rig.kill("donor0")
        os.pwrite(file.fileno(), records, store.COPY_RECORDS)
    if good_copy == "is gone":
        rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    wait_until(lambda: rig.node("donor0").get("counters", {}).get("pages_damaged"), what="the child's pages to be found")
    if good_copy == "is gone":
        wait_until(lambda: rig.node("host0").get("lost_bytes_total"), PATIENCE, what="the loss to be reported")
        return
    rig.await_health()
    rig.restart("donor1", empty=True)
    assert ask(program, "check") == "0 are wrong"


def test_status_names_donors_that_run_on_copies_of_one_store(make_rig):
    rig = make_rig(donors=3, donor_mib=64)
    rig.kill("donor2")
    execute(["cp", "--sparse=always", rig.store("donor0"), rig.store("donor2")])
    rig.start_node("donor2")
    assert "donor0, donor2" in str(rig.await_problem("STORE_SHARED")["problems"])
