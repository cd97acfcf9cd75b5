#!/usr/bin/python3
"""Sums up a run on many machines, whose clocks must agree to well within a second.

Each node has a folder, with what node.py printed in usage.json and, on a host, what crowd.py printed in crowd.json.
"""

import argparse
import collections
import json
import statistics
from pathlib import Path

STALL_US = 250_000


def latency(records, start, end):
    """The fleet's p99 in a second is the median of its hosts'; the slow hosts' is the ninth decile."""
    seconds = [[record["seconds"][str(time)] for record in records if str(time) in record["seconds"]]
               for time in range(start, end)]
    p99s = list(filter(None, ([host["access_p99_us"] for host in hosts if host.get("access_p99_us")]
                              for hosts in seconds)))
    figures = {}
    for name, rank in ("p99", 0.5), ("slow_hosts_p99", 0.9):
        fleet = [sorted(hosts)[int(rank * len(hosts))] / 1e3 for hosts in p99s]
        figures |= {f"{name}_ms": round(statistics.median(fleet), 2), f"worst_{name}_ms": round(max(fleet), 2)}
    longest = [(host["longest_read_us"], host["longest_write_us"]) for hosts in seconds for host in hosts]
    reads, writes = zip(*longest)
    return figures | {"longest_read_ms": round(max(reads) / 1e3), "longest_write_ms": round(max(writes) / 1e3),
                      "host_seconds": len(longest), "with_a_stall": sum(max(pair) > STALL_US for pair in longest)}


def usage(nodes, start, end):
    """The median and the highest of the nodes' means."""
    nodes = list(filter(None, ([sample for sample in samples if start < sample["time"] <= end] for samples in nodes)))
    means = {figure: [statistics.mean(sample[figure] for sample in samples) for samples in nodes]
             for figure in nodes[0][0] if figure != "time"}
    return {figure: [round(statistics.median(values), 2), round(max(values), 2)] for figure, values in means.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", type=Path, help="a line for each: its name, and its start and end as `date +%%s`")
    parser.add_argument("nodes", type=Path, nargs="+", help="the folders of some hosts, or of some donors")
    args = parser.parse_args()
    records = [json.loads(path.read_text()) for node in args.nodes if (path := node / "crowd.json").exists()]
    samples = [list(map(json.loads, (node / "usage.json").read_text().splitlines())) for node in args.nodes]
    if records:
        print(json.dumps({"hosts": len(records),
                          **{total: sum(record[total] for record in records)
                             for total in ("processes", "failed", "accesses", "wrong_reads")},
                          "statuses": collections.Counter(status for record in records
                                                          for status in record["bad_statuses"])}))
    for name, start, end in map(str.split, args.phases.read_text().splitlines()):
        span = int(start), int(end)
        print(json.dumps({"phase": name, **(latency(records, *span) if records else {}), **usage(samples, *span)}))


if __name__ == "__main__":
    main()
