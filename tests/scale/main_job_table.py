#!/usr/bin/python3
"""Sums up what main_job.py printed on each machine, as lines of JSON. Fails if a read was wrong or a program failed.

Each file lies in a folder that has its machine's name, and may be compressed with gzip.
"""

import argparse
import gzip
import itertools
import json
import math
import statistics
import sys
from pathlib import Path

import numpy as np
from main_job import DEATH_AFTER, LEAST_BYTES


def spread(values):
    """The median, the 90th percentile and the greatest."""
    return np.percentile(list(values), [50, 90, 100], method="higher").round(2).tolist()


def growth(samples, start, end):
    """How quickly each running total grew between two moments."""
    times = [sample["time"] for sample in samples]
    names = sorted(set().union(*samples) - {"time"})
    return {name: float(np.diff(np.interp([start, end], times, [sample.get(name, 0) for sample in samples]))[0])
            / (end - start) for name in names}


def mean(rates):
    rates = list(rates)
    names = sorted(set().union(*rates))
    return {name: round(statistics.mean(rate.get(name, 0) for rate in rates), 3) for name in names}


def span_of(host, phase):
    """When it began and ended there, which may be never. None if it did not begin."""
    ends = {name: max(time or math.inf for time in times) for name, times in host["done"].items()}
    start = max([host["starts"][phase], *(ends[name] for name in itertools.takewhile(phase.__ne__, ends))])
    return (start, ends[phase]) if math.isfinite(start) else None


def reports(polls, name):
    """What status said of one host, in the form of samples."""
    return [{"time": poll["time"], **{f"{key}.{part}": total for key in ("service_wait_seconds", "saturated_seconds")
                                      for part, total in host[key].items()},
             **{key: host[key] for key in ("pages_read", "pages_written", "repaired_bytes_total")}}
            for poll in polls if (host := poll["hosts"].get(name))]


def requests(hosts, spans):
    """Of the busy services' seconds, in milliseconds."""
    seconds = [dict(zip(hosts[name]["figures"], second)) for name, (start, end) in spans.items()
               for second in hosts[name]["seconds"] if start + 1 <= second[0] <= end]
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

    def shares(spans):
        """Of some hosts, each between its own two moments."""
        return mean(growth(hosts[name]["samples"], *span) | growth(reports(polls, name), *span)
                    for name, span in spans.items())

    def donors_shares(*span):
        return mean(growth(donor["samples"], *span) for donor in donors.values() if not donor["dies"])

    for phase, least in LEAST_BYTES.items():
        spans = {name: span for name, host in hosts.items() if (span := span_of(host, phase))}
        took = {name: end - start for name, (start, end) in spans.items()}
        seconds, last_tenth = spread(took.values()), sorted(took, key=took.get)[-len(took) // 10:]
        spans = {name: (start, min(end, start + seconds[1], polls[-1]["time"])) for name, (start, end) in spans.items()
                 if start < polls[-1]["time"]}
        print(json.dumps({"phase": phase, "began": len(took), "finished": sum(map(math.isfinite, took.values())),
                          "least_seconds": round(max(size / rates[way] for way, size in least.items()), 1),
                          "seconds": seconds, "hosts": shares(spans),
                          "last_tenth": shares({name: spans[name] for name in last_tenth if name in spans}),
                          "donors": donors_shares(starts[phase], starts[phase] + min(seconds[0], 60)),
                          "requests": requests(hosts, spans)}))
    repairs = repair_times(polls, starts["death"] + DEATH_AFTER)
    print(json.dumps({"phase": "repair", "hosts": len(repairs), "seconds": spread(repairs.values() or [0]),
                      "bytes": sum(host["repaired_bytes_total"] for host in polls[-1]["hosts"].values()),
                      "bytes_left": sum(host["single_copy_bytes"] for host in polls[-1]["hosts"].values())}))
    failed = sum(status != 0 for host in hosts.values() for status in host["statuses"])
    totals = {total: sum(host[total] for host in hosts.values()) for total in ("accesses", "wrong_reads")}
    print(json.dumps({**totals, "failed": failed, "miss_p50_ms": spread(
        service["miss_p50_us"] / 1e3 for host in hosts.values() for service in host["busy_services"])}))
    return bool(failed or totals["wrong_reads"])


if __name__ == "__main__":
    sys.exit(main())
