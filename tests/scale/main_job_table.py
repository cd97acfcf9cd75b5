#!/usr/bin/python3
"""Sums up what main_job.py printed on each machine, as lines of JSON. Fails if a read was wrong or a program failed.

Each file lies in a folder that has its machine's name, and may be compressed with gzip.
"""

import argparse
import gzip
import itertools
import json
import statistics
import sys
from pathlib import Path

import numpy as np
from main_job import DEATH_AFTER, LEAST_BYTES


def spread(values):
    """The median, the 90th percentile and the greatest."""
    return np.percentile(list(values), [50, 90, 100]).round(2).tolist()


def growth(samples, start, end):
    """How quickly each running total grew between two moments."""
    times = [sample["time"] for sample in samples]
    names = sorted(set().union(*samples) - {"time"})
    return {name: float(np.diff(np.interp([start, end], times, [sample.get(name, 0) for sample in samples]))[0])
            / (end - start) for name in names}


def mean_growth(histories, start, end):
    rates = [growth(samples, start, end) for samples in histories]
    return {name: round(statistics.mean(rate.get(name, 0) for rate in rates), 3) for name in sorted(set().union(*rates))}


def reports(polls, name):
    """What status said of one host, in the form of samples."""
    return [{"time": poll["time"], **{f"{key}.{part}": total for key in ("service_wait_seconds", "saturated_seconds")
                                      for part, total in host[key].items()},
             **{key: host[key] for key in ("pages_read", "pages_written", "repaired_bytes_total")}}
            for poll in polls if (host := poll["hosts"].get(name))]


def requests(hosts, start, end):
    """Of the busy services' seconds, in milliseconds."""
    seconds = [dict(zip(host["figures"], second)) for host in hosts for second in host["seconds"]
               if start + 1 <= second[0] <= end]
    return seconds and {"hit_percent": round(100 - 100 * sum(each["misses"] for each in seconds)
                                             / sum(each["accesses"] for each in seconds), 1),
                        **{figure: spread(each[f"{figure}_us"] / 1e3 for each in seconds)
                           for figure in ("access_p99", "miss_p99", "query_p99", "longest_read")}}


def repair_times(polls, death):
    """When each host that lost a copy was first seen without a single one for good."""
    times = {}
    for poll, following in itertools.pairwise(poll for poll in polls if poll["time"] > death):
        times |= {name: following["time"] - death for name, host in poll["hosts"].items() if host["single_copy_bytes"]}
    return times


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    machines = {path.parent.name: json.load((gzip.open if path.suffix == ".gz" else open)(path))
                for path in parser.parse_args().files}
    hosts, donors, watchers = ({name: each for name, each in machines.items() if each["role"] == role}
                               for role in ("host", "donor", "watch"))
    (watcher,) = watchers.values()
    starts, polls = watcher["starts"], watcher["polls"]
    links = {figure: spread(host["links"][figure] for host in hosts.values())
             for figure in ("round_trip_p50_ms", "round_trip_p99_ms")}
    rates = {way: statistics.mean(host["links"][way] for host in hosts.values()) for way in ("sent", "received")}
    print(json.dumps({"hosts": len(hosts), "donors": len(donors), **links, "bytes_a_second": rates}))

    def shares(some, start, end):
        return mean_growth([each["samples"] for each in some], start, end) | mean_growth(
            filter(None, (reports(polls, name) for name, host in hosts.items() if host in some)), start, end)

    for (phase, start), (_, end) in itertools.pairwise(starts.items()):
        row = {"phase": phase}
        if phase in LEAST_BYTES:
            took = {name: max(time or float("inf") for time in host["done"][phase]) - start for name, host in hosts.items()}
            end = start + spread(took.values())[1]
            row |= {"least_seconds": round(max(size / rates[way] for way, size in LEAST_BYTES[phase].items()), 1),
                    "seconds": spread(took.values()),
                    "last": {name: shares([hosts[name]], start, start + took[name]) | {"seconds": round(took[name], 1)}
                             for name in sorted(took, key=took.get)[-3:]}}
        if phase not in ("links", "join"):
            print(json.dumps(row | {"hosts": shares(list(hosts.values()), start, end),
                                    "donors": shares([each for each in donors.values() if not each["dies"]], start, end),
                                    "requests": requests(hosts.values(), start, end)}))
    repairs = repair_times(polls, starts["death"] + DEATH_AFTER)
    print(json.dumps({"phase": "repair", "hosts": len(repairs), "seconds": spread(repairs.values() or [0]),
                      "bytes": sum(host["repaired_bytes_total"] for host in polls[-1]["hosts"].values()),
                      "bytes_left": sum(host["single_copy_bytes"] for host in polls[-1]["hosts"].values())}))
    failed = sum(status != 0 for host in hosts.values() for status in host["statuses"])
    totals = {total: sum(host[total] for host in hosts.values()) for total in ("accesses", "wrong_reads")}
    print(json.dumps({**totals, "failed": failed}))
    return bool(failed or totals["wrong_reads"])


if __name__ == "__main__":
    sys.exit(main())
