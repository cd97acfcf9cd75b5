"""With --skip-unchanged, a dirty page that proves unchanged is not sent, unless a copy may lack it."""

import pytest

from actors import FLUSH, Actor
from local_cluster import wait_until
from record import PATIENCE

PAGES = 8192  # In 32 MiB.


def start_with_all_stored(rig, **terms):
    actor = Actor(rig, "actor", "fill 32", FLUSH, limit="8M", **terms)
    wait_until(lambda: rig.counter("pages_written") >= PAGES, PATIENCE)
    return actor


def pages_sent(rig, actor, *scripts):
    before = rig.counter("pages_written")
    actor.do(*scripts)
    return rig.counter("pages_written") - before


def test_without_it_donors_cannot_tell_whether_a_write_changed_anything(rig):
    actor = start_with_all_stored(rig)
    for _ in range(3):
        before = rig.counter("pages_written")
        actor.do("restate", FLUSH)
        wait_until(lambda: rig.counter("pages_written") - before >= PAGES, PATIENCE)


@pytest.mark.parametrize("terms", [{}, {"compress": True, "copies": 3}], ids=["plain", "compressed_thrice"])
def test_only_changed_pages_are_sent(rig, terms):
    actor = start_with_all_stored(rig, skip_unchanged=True, **terms)
    # All are sent while a donor is late, or its copies are being compared.
    wait_until(lambda: pages_sent(rig, actor, "restate", FLUSH) < PAGES / 8, PATIENCE)
    assert pages_sent(rig, actor, "write", FLUSH, "read") >= PAGES * 3 / 4


def test_a_page_that_was_dirty_during_a_repair_is_sent_though_it_is_unchanged(make_rig):
    rig = make_rig(donors=2)
    actor = start_with_all_stored(rig, skip_unchanged=True)
    actor.do("restate 2")
    rig.restart(rig.donors[0], empty=True)
    rig.await_health()
    before = rig.counter("pages_written")
    actor.do(FLUSH)  # A read would find what the new copy lacks, and have it mended.
    wait_until(lambda: rig.counter("pages_written") > before, PATIENCE)
    rig.restart(rig.donors[1], empty=True)
    actor.do("read")
