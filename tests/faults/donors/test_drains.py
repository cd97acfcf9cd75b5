"""A drain gives up no copy before two others are complete."""

import collections
import re
import time
from datetime import datetime

import numpy as np

import store
from fleets import holds_within
from holder import Holder
from local_cluster import wait_until
from record import PATIENCE

DONORS = [f"donor{index}" for index in range(4)]


def look(paths):
    """By ticket, the versions that each store has. A copy that moves behind the first pass is met by the second."""
    found = collections.defaultdict(dict)
    for path in paths + paths[1:]:
        for ticket, versions in store.extents(path).items():
            found[ticket][path] = np.maximum(versions, found[ticket].get(path, 0))
    return {ticket: np.array(list(held.values())) for ticket, held in found.items()}


def held_twice(copies, versions):
    return (copies == versions).sum(axis=0) >= 2


def drain_and_watch(cluster, paths, entry_in, clean=()):
    """Drains the first donor. The stores must show two copies throughout, of every page that is still needed.

    Those are the pages that have two at the end, and all the pages of the extents whose tickets are `clean`.
    Status must show two copies as well, except for a second after the host has found a donor silent or late.
    Writes go around that one, and status rightly says so.
    """
    def was_a_donor_silent(asked_at):
        answered_at = time.time()

        def is_logged():
            log = cluster.logs()["host0"][started:]
            return any(asked_at - 1 < datetime.fromisoformat(at).timestamp() <= answered_at
                       for at in re.findall(r"\[(.{23})\] \[info\] donor \S+ is (?:silent|late|up)", log))

        return holds_within(10, is_logged)  # The log is written a little later.

    cluster.wait_for(lambda status: status["single_copy_bytes"] == 0)
    looks, started = [look(paths)], len(cluster.logs()["host0"])
    cluster.cli("drain", "donor0", "--no-wait")

    def is_empty():
        looks.append(look(paths))
        asked_at, status = time.time(), cluster.status()
        assert status["single_copy_bytes"] == 0 or was_a_donor_silent(asked_at), "status shows single copies"
        looks.append(look(paths))
        assert entry_in(status)["state"] == "draining"
        return entry_in(status)["committed_bytes"] == 0

    wait_until(is_empty, PATIENCE)
    first, last, judged = looks[0], look(paths), 0
    for ticket in first.keys() & last.keys():
        versions = first[ticket].max(axis=0)
        lasting = (versions != 0) & held_twice(first[ticket], versions) & held_twice(last[ticket], versions)
        assert ticket not in clean or lasting[versions != 0].all(), "a page was left with fewer than two copies"
        judged += lasting.sum()
        for seen in looks if lasting.any() else []:
            assert held_twice(seen[ticket], versions)[lasting].all(), "a page had fewer than two copies"
    assert judged > 4096


def test_a_drain_never_leaves_fewer_than_two_copies(rig):
    paths = [rig.store(donor) for donor in DONORS]
    rig.clean_recorder("idle")
    rig.await_two_copies()
    clean = look(paths).keys()
    rig.load(roles="rwsa")
    drain_and_watch(rig, paths, lambda status: rig.entry(status, "donor0"), clean)
    rig.kill("donor0", "donor1")
    for recorder in rig.recorders[1:]:
        recorder.await_progress()
    rig.verify()


def test_a_drained_donor_can_go_with_another_and_nothing_is_lost(make_cluster):
    cluster = make_cluster(donors=4)
    holder = Holder(cluster)
    assert cluster.report_of("donor0")["committed_bytes"] > 0
    drain_and_watch(cluster, [cluster.dir / "run" / f"{donor}.store" for donor in DONORS],
                    lambda status: status["donors"][0])
    assert "is empty" in cluster.cli("drain", "donor0").stdout
    cluster.kill("donor0")
    cluster.kill("donor1")
    holder.check()
