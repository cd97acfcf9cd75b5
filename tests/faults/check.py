#!/usr/bin/python3
"""Holds a record against the five promises. It reads files only, and shares no code with farfence.

A record is a directory with a folder for each recorder, and optionally status.jsonl and room.jsonl. See record.py.
"""

import argparse
import collections
import errno
import json
import sys
from pathlib import Path

import numpy as np

import history
from history import Kind
from room import Room

REGAIN_SECONDS = 0.1
REPAIR_SECONDS = 600


def spells(samples):
    """Given (time, is_bad), the length of each bad spell, up to the next good sample or else the last."""
    since = None
    for time, bad in samples:
        if since is not None and not bad:
            yield time - since
        since = (time if since is None else since) if bad else None
    if since is not None:
        yield time - since


def has_two_copies(status):
    """A status that found no host has nothing to count, and proves nothing."""
    return bool(status["hosts"]) and status["single_copy_bytes"] == 0 and not any(
        host.get("unchecked_bytes") for host in status["hosts"])


def has_all_copies(status):
    return has_two_copies(status) and not any(host.get("missing_third_bytes") for host in status["hosts"])


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Verdict:
    """`broken` has a line for each broken promise; `figures` says how much the record shows.

    `loss` admits SIGBUS and lost pages, `refusals` admits refused allocations that name their cause, and `full`
    admits forks that fail with ENOMEM too. Otherwise only room.py can excuse those. `scribbler` names programs that
    write over their own channel, and so may lose their own pages. Nothing admits a wrong read, or SIGBUS in a
    recorder with three copies.
    """

    def __init__(self, record, loss=False, refusals=False, full=False, scribbler=None):
        self.broken = []
        self.figures = collections.Counter()
        self._loss = loss
        self._scribbler = scribbler
        self._admitted = set(history.REFUSALS.values()) if refusals or full else set()
        if full:
            self._admitted.add(history.fork_refusal(errno.ENOMEM))
        statuses = read_lines(Path(record) / "status.jsonl")
        self._room = Room(read_lines(Path(record) / "room.jsonl"), statuses)
        recorders = sorted(path.parent for path in Path(record).glob("*/terms.json"))
        for recorder in recorders:
            terms = json.loads((recorder / "terms.json").read_text())
            for path in history.of_threads(recorder):
                self._check_thread(path, {}, terms)
            self._check_reservation(recorder, read_lines(recorder / "resident.jsonl"))
            self._check_evictions(recorder, read_lines(recorder / "evictions.jsonl"), terms)
        self._check_status(statuses)
        self._require(self.figures["reads"] + self.figures["writes"], "record", "it holds no access")

    def _require(self, condition, promise, otherwise):
        if not condition:
            self.broken.append(f"{promise}: {otherwise}")

    def _note_most(self, figure, values):
        self.figures[figure] = max([self.figures[figure], *map(float, values)])

    def _check_thread(self, path, contents, terms):
        """`contents` has the stamp that each page must hold. A child starts from its parent's at the fork."""
        events = history.load(path)
        who = f"{path.parent.name}/{path.stem}"
        killed = terms.get("killed", False)
        start = 0
        for index in np.flatnonzero((events["kind"] == Kind.fork) & (events["seen"] == 0)):
            self._check_reads(who, events[start:index], contents)
            child = history.of_child(path, events[index]["left"])
            self._require(killed or child.exists(), "progress", f"{child.name} never ran")
            if child.exists():
                self._check_thread(child, dict(contents), terms)
            start = index
        self._check_reads(who, events[start:], contents)

        self._require(killed or Kind.finished in events["kind"], "progress", f"{who} did not finish")
        statuses = set(history.only(events, Kind.reaped)["seen"]) - {0}
        self._require(not statuses, "progress", f"children of {who} ended with {statuses}")
        bus = history.only(events, Kind.bus)
        may_lose = self._loss and terms.get("copies", 2) == 2
        self._require(may_lose or not len(bus), "no loss", f"{who} got SIGBUS {len(bus)} times: {bus[:3]}")
        self._check_refusals(who, events, terms)
        self._count(events)

    def _check_refusals(self, who, events, terms):
        forks = history.only(events, Kind.fork)
        lacked_room = sum(self._room.was_lacking(terms, fork["began"] / 1e9, fork["ended"] / 1e9)
                          for fork in forks[forks["seen"] == errno.ENOMEM])
        self.figures["forks_without_room"] += lacked_room
        causes = collections.Counter(history.refusals(events))
        self.figures["refusals"] += causes.total()
        for cause, count in (causes - collections.Counter({history.fork_refusal(errno.ENOMEM): lacked_room})).items():
            self._require(cause in self._admitted, "admission", f"{who} was refused {count} times: {cause}")

    def _check_reads(self, who, events, contents):
        """Each access must see what the one before it, to that page, left."""
        events = history.only(events, Kind.read, Kind.write, Kind.zeroed)
        if not len(events):
            return
        events = events[np.argsort(events["page"], kind="stable")]
        pages, first = np.unique(events["page"], return_index=True)
        expected = np.roll(events["left"], 1)
        expected[first] = [contents.get(page, 0) for page in pages.tolist()]
        contents.update(zip(pages.tolist(), events["left"][np.append(first[1:], len(events)) - 1].tolist()))
        wrong = np.flatnonzero(((events["seen"] != expected) | (events["seen"] == history.GARBLED))
                               & (events["kind"] != Kind.zeroed))
        self.figures["wrong_reads"] += len(wrong)
        for index in wrong[:3]:
            _, page, seen, _, began, _ = events[index]
            seen = {0: "zeros", history.GARBLED: "rubbish"}.get(seen, f"write {seen}")
            self.broken.append(f"latest write: at {began / 1e9:.6f} s {who} saw {seen} in page {page}, "
                               f"not write {expected[index]}")

    def _count(self, events):
        for kind, plural in ((Kind.read, "reads"), (Kind.write, "writes"), (Kind.allocate, "allocations"),
                             (Kind.fork, "forks"), (Kind.bus, "bus_errors")):
            chosen = history.only(events, kind)
            self.figures[plural] += len(chosen)
            if len(chosen):
                self._note_most(f"longest_{kind.name}_seconds", [(chosen["ended"] - chosen["began"]).max() / 1e9])

    def _check_reservation(self, recorder, samples):
        """Samples start once the recorder has touched more than it reserved."""
        # Only its own accesses fill the frames that it has freed, so a recorder that stands still shows nothing new.
        at_work = {sample["events"]: sample for sample in samples if sample["frees"]}.values()
        freeing = [sample["resident_bytes"] < sample["reserved_bytes"] for sample in at_work]
        self.figures["samples_short_by_own_frees"] += sum(freeing)
        self._require(2 * sum(freeing) <= len(freeing), "reservation", f"{recorder.name} stayed short after its frees")

        lacks = [(sample["time"], sample["reserved_bytes"] - sample["resident_bytes"])
                 for sample in samples if not sample["frees"]]
        longest = max(spells([(time, lack > 0) for time, lack in lacks]), default=0)
        self.figures["resident_samples"] += len(samples)
        self.figures["samples_below_reservation"] += sum(lack > 0 for _, lack in lacks)
        self._note_most("deepest_shortfall_bytes", [lack for _, lack in lacks])
        self._require(longest <= REGAIN_SECONDS, "reservation", f"{recorder.name} was short for {longest:.3f} s")

    def _check_evictions(self, recorder, left, terms):
        """`left` has the resident bytes after each eviction. Nothing excuses one that leaves too few."""
        self.figures["evictions"] += len(left)
        short = [size for size in left if size < terms["reserved_bytes"]]
        self._require(not short, "reservation", f"{len(short)} evictions left {recorder.name} short: {short[:3]} bytes")

    def _lost_by_others(self, sample):
        partitions = [partition for host in sample.get("hosts", []) for partition in host.get("partitions", [])]
        own = sum(partition["lost_bytes"] for partition in partitions if partition["name"] == self._scribbler)
        return (sample["lost_bytes"] or 0) - own

    def _check_status(self, samples):
        self.figures["status_samples"] += len(samples)
        lost = max(map(self._lost_by_others, samples), default=0)
        self._require(self._loss or not lost, "no loss", f"status showed {lost} bytes lost")
        hidden = [sample["time"] for sample in samples
                  if sample["health"] == "ok"
                  and (sample["lost_bytes"] or sample["single_copy_bytes"] or sample.get("missing_third_bytes"))]
        self._require(not hidden, "status", f"it said ok at {hidden[:3]}, with pages lost or short of a copy")
        overfull = {donor["name"] for sample in samples for donor in sample["donors"]
                    if donor["state"] != "down"  # Only while it shrinks has it set aside more than its capacity.
                    and donor["committed_bytes"] > max(donor["capacity_bytes"], donor.get("set_aside_bytes", 0))}
        self._require(not overfull, "admission", f"{overfull} granted more than their capacity")

        self._note_most("longest_single_copy_seconds",
                        spells([(sample["time"], not has_two_copies(sample)) for sample in samples]))
        longest = max(spells([(sample["time"], not has_all_copies(sample)) for sample in samples]), default=0)
        self._require(longest <= REPAIR_SECONDS, "repair", "it took too long")
        self._require(not samples or has_all_copies(samples[-1]), "repair", "the record ends without it")

    def __str__(self):
        figures = [f"{name:30} {value:.6g}" for name, value in sorted(self.figures.items())]
        return "\n".join(figures + (self.broken or ["Every promise held."]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--loss", action="store_true", help="both copies of some pages were destroyed")
    parser.add_argument("--refusals", action="store_true", help="the donors lacked room or replicas at some time")
    parser.add_argument("--full", action="store_true", help="the same, and they may have lacked room for a fork")
    verdict = Verdict(**vars(parser.parse_args()))
    print(verdict)
    return bool(verdict.broken)


if __name__ == "__main__":
    sys.exit(main())
