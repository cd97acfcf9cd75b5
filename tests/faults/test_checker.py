"""The checker is shown records of broken promises, so that its silence means something."""

import json

import numpy as np
import pytest

import history
from check import PAGE, Verdict, shortfalls
from history import Kind

FINISHED = (Kind.finished, 0, 0, 0)
WROTE_TWICE = [(Kind.write, 5, 0, 1), (Kind.write, 6, 0, 2), (Kind.write, 5, 1, 3)]
HEALTHY = {"health": "ok", "lost_bytes": 0, "single_copy_bytes": 0, "hosts": [{}], "donors": []}
REPAIRING = {**HEALTHY, "health": "warn", "single_copy_bytes": 1}


def reading(time, pages, less_frees=True):
    """Of a recorder that has reserved ten pages."""
    return {"time": time, "until": time, "resident_bytes": pages * PAGE, "reserved_bytes": 10 * PAGE,
            "less_frees": less_frees}


def broken(record, then=(FINISHED,), child=None, resident=(), status=(), less_frees=False, **allowances):
    """The promises that a record breaks. It starts with WROTE_TWICE."""
    folder = record / "recorder"
    folder.mkdir()
    (folder / "terms.json").write_text("{}")
    for name, events in ("w0", [*WROTE_TWICE, *then]), ("w0.1", child):
        if events:
            np.array([(*event, 0, 0) for event in events], history.EVENT).tofile(folder / f"{name}.history")
    resident = [(time, reading(time, pages, less_frees)) for time, pages in resident]
    for path, samples in (folder / "resident.jsonl", resident), (record / "status.jsonl", status):
        path.write_text("".join(json.dumps({**sample, "time": time}) + "\n" for time, sample in samples))
    return {line.partition(":")[0] for line in Verdict(record, **allowances).broken}


def read(page, stamp):
    return Kind.read, page, stamp, stamp


def losing(**lost_bytes):
    partitions = [{"name": name, "lost_bytes": lost} for name, lost in lost_bytes.items()]
    return {**HEALTHY, "health": "error", "lost_bytes": sum(lost_bytes.values()), "hosts": [{"partitions": partitions}]}


FREE = [(Kind.gave_up, 0, 2, 0), FINISHED]
FORK_AND_WRITE = [(Kind.fork, 0, 0, 1), (Kind.write, 5, 3, 4), FINISHED]


@pytest.mark.parametrize("record, promises", [
    ({"then": [read(5, 3), read(6, 2), read(7, 0), FINISHED]}, []),
    ({"then": [read(5, 1), FINISHED], "loss": True}, ["latest write"]),
    ({"then": [read(5, 0), FINISHED]}, ["latest write"]),
    ({"then": [read(6, history.GARBLED), FINISHED]}, ["latest write"]),
    ({"then": [(Kind.zeroed, 5, 0, 0), read(5, 3), FINISHED]}, ["latest write"]),
    ({"then": FORK_AND_WRITE, "child": [read(5, 3), FINISHED]}, []),
    ({"then": FORK_AND_WRITE, "child": [read(5, 4), FINISHED]}, ["latest write"]),
    ({"then": FORK_AND_WRITE, "child": [read(5, 3)]}, ["progress"]),
    ({"then": [(Kind.bus, 5, 0, 0), FINISHED]}, ["no loss"]),
    ({"then": [(Kind.allocate, 0, 1, 0), FINISHED]}, ["admission"]),
    ({"then": [(Kind.allocate, 0, 1, 0), FINISHED], "refusals": True}, []),
    ({"then": [(Kind.allocate, 0, 5, 0), FINISHED], "refusals": True}, ["admission"]),
    ({"resident": [(0, 10), (1, 9), (1.09, 10)]}, []),
    ({"resident": [(0, 10), (1, 9), (1.11, 10)]}, ["reservation"]),
    ({"then": FREE, "resident": [(-1, 10), (1, 9), (2, 10)]}, ["reservation"]),
    ({"then": FREE, "less_frees": True, "resident": [(-1, 10), (1, 9), (2, 10)]}, []),
    ({"then": FREE, "less_frees": True, "resident": [(-1, 10), (1, 9), (2, 9), (3, 9)]}, ["reservation"]),
    ({"status": [(0, REPAIRING), (599, HEALTHY)]}, []),
    ({"status": [(0, REPAIRING), (601, HEALTHY)]}, ["repair"]),
    ({"status": [(0, HEALTHY), (1, REPAIRING)]}, ["repair"]),
    ({"status": [(0, {**HEALTHY, "lost_bytes": 1})]}, ["no loss", "status"]),
    ({"status": [(0, losing(scribbler=1))], "scribbler": "scribbler"}, []),
    ({"status": [(0, losing(scribbler=1, other=1))], "scribbler": "scribbler"}, ["no loss"]),
])
def test_verdict(tmp_path, record, promises):
    assert broken(tmp_path, **record) == set(promises)


@pytest.mark.parametrize("frees, sizes, short", [
    ([(1.4, 1.5, 2)], [10, 10, 8, 8, 10, 10], []),
    ([(1.4, 1.5, 2)], [10, 10, 7, 8, 10, 10], [2]),  # More than it gave up.
    ([(1.4, 1.5, 2)], [10, 10, 8, 10, 9, 10], [4]),  # After it was whole again.
    ([(1.4, 1.5, 2)], [10, 10, 8, 9, 8, 10], [4]),  # It lost what it had regained.
    ([(3.4, 3.5, 2)], [10, 10, 9, 10, 10, 10], [2]),  # Before the free.
    ([(-1, -0.5, 2)], [10, 9, 10], [1]),  # Long after it.
    ([], [10, 10, 9, 10, 10, 10], [2]),
    ([(1.4, 1.5, 2), (2.4, 2.5, 3)], [12, 12, 8, 5, 10], []),
    ([(0.5, 3.5, 2)], [10, 10, 10, 8, 8, 10], []),  # A slow free takes effect at any time,
    ([(0.5, 3.5, 2)], [10, 8, 8, 6, 8, 10], [3]),  # but only once.
])
def test_only_the_pages_that_it_gave_up_excuse_a_recorder(frees, sizes, short):
    events = np.array([(Kind.gave_up, 0, pages, 0, began * 1e9, ended * 1e9) for began, ended, pages in frees],
                      history.EVENT)
    samples = [reading(time, pages) for time, pages in enumerate(sizes)]
    assert [time for time, lack in enumerate(shortfalls(samples, events)) if lack > 0] == short


def test_no_frees_excuse_more_than_the_cap():
    events = np.array([(Kind.gave_up, 0, 400, 0, 0.2e9, 0.3e9)], history.EVENT)
    sizes = enumerate([512, 416, 415])
    samples = [{**reading(time, pages), "reserved_bytes": 512 * PAGE} for time, pages in sizes]
    assert [lack > 0 for lack in shortfalls(samples, events)] == [False, False, True]
