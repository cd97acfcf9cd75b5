"""Reads the histories that the recorder writes. clients/history.h has the format."""

import enum
from pathlib import Path

import numpy as np

Kind = enum.IntEnum("Kind", "read write zeroed bus allocate fork reaped finished", start=0)
EVENT = np.dtype([("kind", "u4"), ("page", "u4"), ("seen", "u4"), ("left", "u4"), ("began", "i8"), ("ended", "i8")])
GARBLED = 0xFFFFFFFF
# By farfence_error. An unmodified program learns only ENOMEM.
REFUSALS = {1: "capacity", 2: "replicas", 3: "limit", 10: "ENOMEM"}


def load(path, start=0):
    return np.fromfile(path, EVENT, count=length(path) - start, offset=start * EVENT.itemsize)


def length(path):
    return Path(path).stat().st_size // EVENT.itemsize


def only(events, *kinds):
    return events[np.isin(events["kind"], kinds)]


def of_threads(directory):
    """The histories of one recorder's threads, without those of the children that it forked."""
    return sorted(path for path in Path(directory).glob("*.history") if "." not in path.stem)


def of_child(path, number):
    return path.with_suffix(f".{number}.history")


def fork_refusal(code):
    return f"fork: errno {code}"


def refusals(events):
    """The cause of each refused allocation or fork."""
    allocations = [REFUSALS.get(code, f"error {code}") for code in only(events, Kind.allocate)["seen"] if code]
    return allocations + [fork_refusal(code) for code in only(events, Kind.fork)["seen"] if code]
