"""A backup can put sound pages of one copy under another's record. They must not pass for that copy's."""

import os
import signal
import sys
from operator import gt
from pathlib import Path

import store
from local_cluster import wait_until
from record import PATIENCE
from runs import ask, next_line
from stores.test_backups import FORKER

# Is told a number and a stride. It writes that number to those pages, and counts the pages that are wrong.
WRITER = """
import mmap, sys
memory = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
pages = range(0, len(memory), mmap.PAGESIZE)
expected = bytearray(len(pages))
def read(page):
    value = memory[page]
    if value == 0:  # So it takes a frame, and pushes other pages out. A page of zeros is not sent.
        memory[page] = 0
    return value
print("ready", flush=True)
for line in sys.stdin:
    if line != "check\\n":
        value, stride = map(int, line.split())
        for page in pages[::stride]:
            memory[page] = expected[page // mmap.PAGESIZE] = value
    print(sum(read(page) != value for page, value in zip(pages, expected)), "are wrong", flush=True)
"""
RIGHT = "0 are wrong"


def writer(rig, host, *lines):
    program = rig.spawn([*rig.prefix(host, limit="8M"), sys.executable, "-c", WRITER])
    assert next_line(program) == "ready"
    for line in lines:
        assert ask(program, line) == RIGHT
    return program


def places_in_use(rig):
    with open(rig.store("donor0"), "rb") as file:
        return {store.place_of_body(body) for _, body in store.records(file) if body != store.NO_BODY}


def add_later_host(rig):
    """Its versions are later than any of host0's. Returns its index."""
    rig.add_host(cache="64M")
    rig.await_health()
    return 1


def bodies_of_an_ended_program(rig, host):
    """As a backup of donor0 has them."""
    program = writer(rig, host, *["1 1"] * 6)
    backup = rig.copy_store("donor0")
    with open(backup, "rb") as file:
        bodies = {place: os.pread(file.fileno(), store.BODY_BYTES, place) for place in places_in_use(rig)}
    program.kill()
    rig.wait_for(lambda status: status["committed_bytes"] == 0)
    return bodies


def overwrite(rig, parts):
    with open(rig.store("donor0"), "r+b") as file:
        for place, part in parts.items():
            os.pwrite(file.fileno(), part, place)


def restore(rig, bodies):
    assert len(bodies.keys() & places_in_use(rig)) >= 4, "too few of the backup's bodies are in use"
    overwrite(rig, bodies)


def revive_donor0(rig):
    """Returns once its copies have been audited."""
    rig.wait_for(lambda status: status["single_copy_bytes"])
    rig.revive("donor0")
    rig.await_health()


def check_donor0_alone(rig, program):
    rig.await_health()
    rig.restart("donor1", empty=True)
    assert ask(program, "check") == RIGHT


def test_a_restarted_donor_stores_writes_where_a_backup_has_filled_empty_places(make_rig):
    rig = make_rig(donors=2, donor_mib=56)
    bodies = bodies_of_an_ended_program(rig, add_later_host(rig))
    program = writer(rig, 0, "2 16")
    rig.kill("donor0", signal_number=signal.SIGTERM)
    revive_donor0(rig)
    restore(rig, bodies)
    store.resalt_pages(rig.store("donor0"))
    assert ask(program, "3 1") == RIGHT
    check_donor0_alone(rig, program)


def test_a_donor_that_starts_on_pages_from_before_a_reboot_does_not_count_them(make_rig):
    """It was killed just after a backup overwrote its store."""
    rig = make_rig(donors=2, donor_mib=56)
    bodies = bodies_of_an_ended_program(rig, 0)
    rig.restart("host0", empty=True)
    rig.await_health()
    program = writer(rig, 0, "2 1")
    rig.kill("donor0")
    restore(rig, bodies)
    store.resalt_pages(rig.store("donor0"))
    revive_donor0(rig)
    check_donor0_alone(rig, program)


def test_a_donor_that_starts_on_another_hosts_pages_does_not_count_them(make_rig):
    rig = make_rig(donors=2, donor_mib=56)
    bodies = bodies_of_an_ended_program(rig, add_later_host(rig))
    program = writer(rig, 0, "2 1")
    rig.kill("donor0")
    restore(rig, bodies)
    revive_donor0(rig)
    check_donor0_alone(rig, program)


def fork_after_a_backup_of_the_records(rig):
    """The program leaves its bodies to its child. Returns it, and the records as they were."""
    program = rig.start([sys.executable, "-c", FORKER], limit="8M")
    assert next_line(program) == "ready"
    assert ask(program, "check") == RIGHT
    with open(rig.store("donor0"), "rb") as file:
        records = {store.COPY_RECORDS: os.pread(file.fileno(), store.RECORDS_BYTES, store.COPY_RECORDS)}
    places = places_in_use(rig)
    assert ask(program, "fork") == "written"
    return program, records, places


def test_a_donor_starts_on_records_whose_bodies_another_program_has_since_used(make_rig):
    rig = make_rig(donors=2, donor_mib=192)
    program, records, places = fork_after_a_backup_of_the_records(rig)
    os.kill(int(Path(f"/proc/{program.pid}/task/{program.pid}/children").read_text()), signal.SIGKILL)
    # The parent keeps the body of each extent to which the child's pages were written first.
    wait_until(lambda: len(places - places_in_use(rig)) >= 4, PATIENCE, what="the child's bodies to be freed")
    freed = set()

    def are_used_again():
        freed.update(places - places_in_use(rig))
        other = writer(rig, 0, "2 1")
        reused = len(freed & places_in_use(rig)) >= 4
        if not reused:
            other.kill()
        return reused

    wait_until(are_used_again, PATIENCE)
    rig.kill("donor0")
    overwrite(rig, records)
    revive_donor0(rig)
    check_donor0_alone(rig, program)


def restore_records_while_the_host_is_away(rig):
    """Leaves donor0 stopped. Returns the program, and the versions that donor0 had."""
    program, records, _ = fork_after_a_backup_of_the_records(rig)
    rig.kill("host0", "donor0")
    written = store.extents(rig.store("donor0"))
    overwrite(rig, records)
    right, restored = store.extents(rig.store("donor1")), store.extents(rig.store("donor0"))
    spoilt = [ticket for ticket in right.keys() & restored.keys()
              if sum(map(gt, restored[ticket], right[ticket])) > 512]
    assert spoilt
    return program, written


def test_donors_rescue_the_right_pages_beside_a_backup_of_a_store_in_use(make_rig):
    rig = make_rig(donors=2, donor_mib=192)
    program, written = restore_records_while_the_host_is_away(rig)
    rig.revive("donor0")
    rig.kill("donor0", signal_number=signal.SIGTERM)  # A second start must know as much as the first.
    rig.revive("donor0")
    rig.add_donor()

    def have_second_copies():
        """But for pages whose last write reached only donor0. The host still has those."""
        right, *others = (store.extents(rig.store(donor)) for donor in ("donor1", "donor0", "donor2"))
        return all(any(ticket in other and other[ticket][page] == version for other in others)
                   for ticket in right for page, version in enumerate(right[ticket])
                   if version and version >= written.get(ticket, right[ticket])[page])

    wait_until(have_second_copies, PATIENCE, what="the right pages to have two copies")
    rig.restart("donor1", empty=True)
    rig.start_node("host0")
    assert ask(program, "check") == RIGHT
