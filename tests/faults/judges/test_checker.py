"""The checker is shown records of broken promises, so that its silence means something."""

import json

import numpy as np
import pytest

import history
from check import Verdict
from history import Kind
from store import PAGE

FINISHED = (Kind.finished, 0, 0, 0)
WROTE_TWICE = [(Kind.write, 5, 0, 1), (Kind.write, 6, 0, 2), (Kind.write, 5, 1, 3)]
HEALTHY = {"health": "ok", "lost_bytes": 0, "single_copy_bytes": 0, "hosts": [{}], "donors": []}
REPAIRING = {**HEALTHY, "health": "warn", "single_copy_bytes": 1}
AT_TWO = {**HEALTHY, "health": "warn", "missing_third_bytes": 1, "hosts": [{"missing_third_bytes": 1}]}


def reading(time, pages, frees):
    """Of a recorder that has reserved ten pages."""
    return {"time": time, "resident_bytes": pages * PAGE, "reserved_bytes": 10 * PAGE, "frees": frees, "events": time}


def broken(record, then=(FINISHED,), child=None, resident=(), status=(), frees=False, evictions=(), copies=2,
           **allowances):
    """The promises that a record breaks. It starts with WROTE_TWICE."""
    folder = record / "recorder"
    folder.mkdir()
    (folder / "terms.json").write_text(json.dumps({"reserved_bytes": 10 * PAGE, "copies": copies}))
    (folder / "evictions.jsonl").write_text("".join(f"{pages * PAGE}\n" for pages in evictions))
    for name, events in ("w0", [*WROTE_TWICE, *then]), ("w0.1", child):
        if events:
            np.array([(*event, 0, 0) for event in events], history.EVENT).tofile(folder / f"{name}.history")
    resident = [(time, reading(time, pages, frees)) for time, pages in resident]
    for path, samples in (folder / "resident.jsonl", resident), (record / "status.jsonl", status):
        path.write_text("".join(json.dumps({**sample, "time": time}) + "\n" for time, sample in samples))
    return {line.partition(":")[0] for line in Verdict(record, **allowances).broken}


def read(page, stamp):
    return Kind.read, page, stamp, stamp


def losing(**lost_bytes):
    partitions = [{"name": name, "lost_bytes": lost} for name, lost in lost_bytes.items()]
    return {**HEALTHY, "health": "error", "lost_bytes": sum(lost_bytes.values()), "hosts": [{"partitions": partitions}]}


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
    ({"then": [(Kind.bus, 5, 0, 0), FINISHED], "loss": True}, []),
    ({"then": [(Kind.bus, 5, 0, 0), FINISHED], "loss": True, "copies": 3}, ["no loss"]),
    ({"status": [(0, AT_TWO), (599, HEALTHY)]}, []),
    ({"status": [(0, AT_TWO), (601, HEALTHY)]}, ["repair"]),
    ({"status": [(0, {**AT_TWO, "health": "ok"}), (1, HEALTHY)]}, ["status"]),
    ({"then": [(Kind.allocate, 0, 1, 0), FINISHED]}, ["admission"]),
    ({"then": [(Kind.allocate, 0, 1, 0), FINISHED], "refusals": True}, []),
    ({"then": [(Kind.allocate, 0, 5, 0), FINISHED], "refusals": True}, ["admission"]),
    ({"resident": [(0, 10), (1, 9), (1.09, 10)]}, []),
    ({"resident": [(0, 10), (1, 9), (1.11, 10)]}, ["reservation"]),
    ({"evictions": [11, 10, 10]}, []),
    ({"evictions": [11, 9, 10], "frees": True, "resident": [(0, 10), (1, 10)]}, ["reservation"]),
    ({"evictions": [10], "frees": True, "resident": [(0, 10), (1, 9), (2, 10)]}, []),
    ({"evictions": [10], "frees": True, "resident": [(0, 10), (1, 9), (2, 9)]}, ["reservation"]),
    ({"status": [(0, REPAIRING), (599, HEALTHY)]}, []),
    ({"status": [(0, REPAIRING), (601, HEALTHY)]}, ["repair"]),
    ({"status": [(0, HEALTHY), (1, REPAIRING)]}, ["repair"]),
    ({"status": [(0, {**HEALTHY, "lost_bytes": 1})]}, ["no loss", "status"]),
    ({"status": [(0, losing(scribbler=1))], "scribbler": "scribbler"}, []),
    ({"status": [(0, losing(scribbler=1, other=1))], "scribbler": "scribbler"}, ["no loss"]),
])
def test_verdict(tmp_path, record, promises):
    assert broken(tmp_path, **record) == set(promises)
