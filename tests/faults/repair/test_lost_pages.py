"""When both copies are gone for good, those pages raise SIGBUS, and no others."""

import numpy as np

import history
import store
from history import Kind
from local_cluster import MiB
from losses import give_up_unknown_donors


def lost_pages(recorder):
    """Sweeps, and returns the pages that raised SIGBUS."""
    began = recorder.events()["ended"].max()
    events = recorder.do("sweep").events()
    return np.unique(history.only(events[events["began"] > began], Kind.bus)["page"])


def test_two_donors_are_destroyed(make_rig):
    rig = make_rig(donors=3)
    recorder = rig.clean_recorder(size=96 * MiB)
    spared = rig.report_of("donor2")["committed_bytes"]
    rig.restart("donor0", "donor1", empty=True)
    lost = lost_pages(recorder)
    assert len(np.unique(lost // 1024)) * 4 * MiB in (96 * MiB - spared, 92 * MiB - spared) and len(lost)
    status = rig.await_problem("PAGES_LOST")
    assert status["health"] == "error"
    assert status["lost_bytes"] == rig.partitions()[0]["lost_bytes"] == len(lost) * store.PAGE

    rig.restart("host0")
    assert list(lost_pages(recorder)) == list(lost)
    assert rig.status()["lost_bytes"] == len(lost) * store.PAGE
    recorder.do("work").await_progress()
    recorder.finish()
    status = rig.wait_for(lambda status: status["lost_bytes"] == 0
                          and [problem["code"] for problem in status["problems"]] == ["PAGES_LOST"])
    assert status["hosts"][0]["lost_bytes_total"] == len(lost) * store.PAGE
    assert Kind.bus not in rig.recorder().do("sweep").events()["kind"]
    rig.verify(loss=True)


def test_only_pages_that_are_damaged_on_both_donors_are_lost(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder()
    rig.pause("host0")  # Or it may have the first donor mended before the second is damaged.
    store.tear_pages(rig.store("donor0"), every=6)
    store.tear_pages(rig.store("donor1"), every=10)
    rig.resume("host0")
    lost = lost_pages(recorder)
    assert len(lost) and (lost % 1024 % 30 == 0).all()
    rig.verify(loss=True)


def test_old_pages_are_not_served_even_if_no_others_are_left(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder()
    old = rig.copy_store("donor0")
    recorder.do("work").await_progress(3000, roles="s")
    recorder.do("sweep")
    rig.kill("donor0", "donor1")
    old.replace(rig.store("donor0"))
    rig.start_node("donor0")
    rig.start_node("donor1", empty=True)
    give_up_unknown_donors(rig)
    assert len(lost_pages(recorder))
    rig.verify(loss=True)


def test_pages_are_lost_on_an_operators_word_and_not_on_a_timeout(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder()
    rig.kill("donor0")
    rig.restart("donor1", empty=True)
    rig.add_donor()
    recorder.do("work")
    rig.outlast_grace()
    assert rig.status()["lost_bytes"] == 0 and Kind.bus not in recorder.events()["kind"]
    rig.cli("forget", "donor0", "--force")
    give_up_unknown_donors(rig)
    assert len(lost_pages(recorder))
    rig.verify(loss=True)
