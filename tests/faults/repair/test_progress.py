"""Repair gets through all that it can repair, whatever else keeps failing."""

import sys
import threading
import time

import store
from local_cluster import GiB, MiB
from repair.test_rescue import repeating

# One page of each extent, so that many extents take little memory.
SPARSE = """
import mmap, sys
memory = mmap.mmap(-1, int(sys.argv[1]), flags=mmap.MAP_PRIVATE)
marks = range(0, len(memory), 4 << 20)
for mark in marks:
    memory[mark:mark + 8] = (mark + 1).to_bytes(8)
while True:
    print("right" if all(memory[mark:mark + 8] == (mark + 1).to_bytes(8) for mark in marks) else "wrong", flush=True)
    input()
"""


def start_sparse(rig, size):
    program = rig.start([sys.executable, "-c", SPARSE, size], limit="4M")
    assert program.stdout.readline() == "right\n"
    return program


def check(program):
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "right\n"


def test_extents_that_no_donor_can_fill_do_not_hold_up_the_rest(make_rig):
    """Each try at an extent that only donor1 has lasts as long as a donor's patience."""
    rig = make_rig(donors=4, donor_mib=16384, unbacked=True)
    program = start_sparse(rig, 8 * GiB)
    rig.cut(["donor1"], rig.donors)
    rig.kill("donor0")  # Until now, the balancer could move copies to the pair.
    hopeless = store.extents(rig.store("donor0")).keys() & store.extents(rig.store("donor1")).keys()
    assert len(hopeless) > 100
    rig.await_problem("SINGLE_COPY")
    rig.wait_for(lambda status: 0 < (status["single_copy_bytes"] or 0) <= len(hopeless) * 4 * MiB)
    rig.heal()
    rig.await_two_copies()
    check(program)


def test_a_store_with_a_damaged_page_in_every_copy_is_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=32768, unbacked=True)
    program = start_sparse(rig, 16 * GiB)
    rig.kill("donor0")
    bodies = [store.BODIES + group * store.GROUP_BYTES + body * store.BODY_BYTES
              for group in range(64) for body in range(64)]
    with open(rig.store("donor0"), "rb") as file:
        def first_page(body):
            file.seek(body)
            versions = memoryview(file.read(1024 * store.LABEL_BYTES)).cast("Q")[::store.LABEL_BYTES // 8]
            return next((page for page, version in enumerate(versions) if version), 0)

        pages = [body + 1024 * store.LABEL_BYTES + first_page(body) * store.PAGE for body in bodies]
    store.overwrite(rig.store("donor0"), pages)
    rig.start_node("donor0")
    rig.wait_for(lambda status: rig.entry(status, "donor0").get("counters", {}).get("pages_damaged"))
    rig.await_two_copies()
    rig.restart("donor1", empty=True)
    check(program)


def test_a_donor_that_runs_for_a_moment_every_two_seconds_is_replaced(make_rig):
    rig = make_rig(donors=3)
    rig.recorder().do("work")
    stop = threading.Event()

    def stutter():
        while not stop.is_set():
            rig.pause("donor0")
            stop.wait(2)
            rig.resume("donor0")
            time.sleep(0.02)

    def is_replaced(status):
        views = rig.entry(status, "host0").get("donors", [])
        return status["single_copy_bytes"] == 0 and any(view["state"] == "down" for view in views)

    stutterer = threading.Thread(target=stutter)
    stutterer.start()
    try:
        rig.wait_for(is_replaced)
    finally:
        stop.set()
        stutterer.join()
    rig.verify()


def test_a_donor_that_restarts_before_its_audit_can_end_is_replaced(make_rig):
    rig = make_rig(donors=3, donor_mib=8192, unbacked=True, latency="2ms")
    program = start_sparse(rig, 4 * GiB)
    with repeating(lambda: rig.restart("donor0"), 2):
        rig.await_problem("SINGLE_COPY")
        rig.await_two_copies()
    check(program)
    rig.await_health()
