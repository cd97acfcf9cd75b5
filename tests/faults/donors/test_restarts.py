"""Donors that come back: with their pages, with old ones, with damaged ones, and with none.

Most tests have two donors, and end by destroying the one that was spared. So every page must have been mended.
"""

import random
import signal
import time

import pytest

import store
from local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("owned_memory")


@pytest.fixture
def pair(make_rig):
    return make_rig(donors=2)


def rely_on_donor0(rig):
    rig.await_health()
    rig.restart("donor1", empty=True)
    rig.verify()


def test_every_donor_is_killed_at_once(rig):
    rig.load(roles="rwsa")
    for _ in range(5):
        rig.restart(*rig.donors)
        rig.await_progress()
    rig.verify()


def test_every_donor_stays_dead_for_a_while(rig):
    rig.load()
    rig.kill(*rig.donors)
    rig.outlast_grace()
    assert rig.status()["health"] == "error"
    for donor in rig.donors:
        rig.start_node(donor)
    rig.await_progress()
    rig.verify()


@pytest.mark.parametrize("may_stay_away", [False, True])
def test_donors_restart_at_random_moments(rig, may_stay_away):
    rig.load(roles="rwsaf")
    dice = random.Random(1)
    seen_at = dict.fromkeys(rig.donors, time.monotonic())

    def is_up(donor):
        return any(view["name"] == donor and view["state"] == "up" for view in rig.node("host0").get("donors", []))

    for _ in range(30):
        time.sleep(dice.uniform(0, 0.2))
        victims = dice.sample(rig.donors, dice.randint(1, 2))
        for donor in victims:
            # One that is killed as it starts, again and again, is away for so long that refusals are right.
            if not may_stay_away and time.monotonic() - seen_at[donor] > 1:
                wait_until(lambda: is_up(donor))
                seen_at[donor] = time.monotonic()
        rig.kill(*victims)
        for donor in victims:
            rig.start_node(donor, own_session=True)
    rig.await_progress()
    rig.verify(full=may_stay_away)


def test_a_restart_with_its_pages_copies_nothing(pair):
    pair.clean_recorder()
    pair.kill("donor0", signal_number=signal.SIGTERM)
    pair.start_node("donor0")
    pair.await_health()
    assert pair.counter("pages_pulled") == 0
    rely_on_donor0(pair)


def test_a_donor_that_is_stopped_tells_its_hosts(pair):
    pair.kill("donor0", signal_number=signal.SIGTERM)
    wait_until(lambda: "donor0 is stopping" in pair.logs()["host0"])


def test_donors_restart_empty_in_turn(pair):
    pair.load()
    for donor in pair.donors * 2:
        pair.restart(donor, empty=True)
        pair.await_progress()
        pair.await_health()
    pair.verify()


def test_a_restart_with_old_pages(pair):
    """The store is put back as it was before every page was written again."""
    recorder = pair.recorder().do("work")
    old = pair.copy_store("donor0")
    recorder.await_progress(10000, roles="s")
    pair.kill("donor0")
    old.replace(pair.store("donor0"))
    pair.start_node("donor0")
    recorder.await_progress()
    rely_on_donor0(pair)


@pytest.mark.parametrize("part", store.DAMAGE)
def test_a_restart_with_a_damaged_store(pair, part):
    pair.clean_recorder()
    pair.kill("donor0")
    store.DAMAGE[part](pair.store("donor0"))
    pair.start_node("donor0")
    rely_on_donor0(pair)


@pytest.mark.parametrize("part", store.DAMAGE)
def test_a_store_is_damaged_in_use(pair, part):
    pair.load()
    store.DAMAGE[part](pair.store("donor0"))
    for recorder in pair.recorders:
        recorder.do("sweep")
    pair.verify()


def await_mending(rig, torn):
    """Each torn page is found and pulled once, and no other is."""
    wait_until(lambda: store.is_mended(rig.store("donor0"), torn))
    rig.await_health()
    assert rig.counter("pages_damaged") == rig.counter("pages_pulled") == len(torn)


def test_a_bad_copy_that_a_read_finds_is_mended(pair):
    recorder = pair.clean_recorder()
    torn = store.tear_pages(pair.store("donor0"), every=64)
    recorder.do("sweep")
    await_mending(pair, torn)
    rely_on_donor0(pair)


def test_the_scrub_finds_bad_copies_that_nobody_reads(pair):
    pair.clean_recorder()
    await_mending(pair, store.tear_pages(pair.store("donor0")))
    rely_on_donor0(pair)
