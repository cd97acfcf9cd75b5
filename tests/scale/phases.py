#!/usr/bin/python3
"""Sums up a run on many machines, whose clocks must agree to well within a second. Fails if a promise was broken.

Each node has a folder of its name, with what node.py printed in usage.json and, on a host, what load.py printed in
load.json.
"""

import argparse
import collections
import json
import statistics
import sys
from pathlib import Path

STALL_US = 250_000


def verdict(hosts, foretold):
    """Only programs that `at-risk` named may lose pages, and even those may read nothing wrong."""
    programs = {f"{host}/{name}": program for host, load in hosts.items() for name, program in load["programs"].items()}
    lost = {name for name, program in programs.items() if program["lost"]}
    excused = {name for name in lost & foretold if name.split("-")[-2] in ("plain", "touch")}
    return {"hosts": len(hosts), "programs": len(programs),
            **{total: sum(program.get(total, 0) for program in programs.values())
               for total in ("accesses", "wrong_reads", "reads", "writes", "allocations", "forks", "refusals")},
            **{most: max(program.get(most, 0) for program in programs.values() if not program["lost"])
               for most in ("longest_allocate_seconds", "longest_fork_seconds")},
            "foretold": len(foretold), "lost": len(lost), "spared": sorted(foretold - lost),
            "failed": {name: program for name, program in programs.items() if program["wrong_reads"]
                       or name not in excused and (program["status"] != 0 or program.get("broken"))}}


def tail(seconds, figure, rank):
    """In milliseconds, for the program of that rank in each second: the median second, and the worst."""
    fleet = [sorted(each[figure] for each in second)[int(rank * len(second))] / 1e3 for second in seconds]
    return [round(statistics.median(fleet), 2), round(max(fleet), 2)]


def latency(timelines, start, end):
    seconds = list(filter(None, ([line[str(time)] for line in timelines if str(time) in line]
                                 for time in range(start, end))))
    samples = [each for second in seconds for each in second]
    longest = [max(each["longest_read_us"], each["longest_write_us"]) for each in samples]
    figures = {"longest_ms": round(max(longest, default=0) / 1e3), "seconds": len(samples),
               "with_a_stall": sum(time > STALL_US for time in longest)}
    if accesses := sum(each["accesses"] for each in samples):
        figures |= {"hit_percent": round(100 - 100 * sum(each["misses"] for each in samples) / accesses, 2),
                    "p99_ms": tail(seconds, "access_p99_us", 0.5), "slow_p99_ms": tail(seconds, "access_p99_us", 0.9),
                    "query_p99_ms": tail(seconds, "query_p99_us", 0.5)}
    return figures


def usage(nodes, start, end):
    """The median and the highest of the nodes' means."""
    means = collections.defaultdict(list)
    for samples in filter(None, ([each for each in samples if start < each["time"] <= end] for samples in nodes)):
        for figure in samples[0].keys() - {"time"}:
            means[figure].append(statistics.mean(sample[figure] for sample in samples))
    return {figure: [round(statistics.median(values), 2), round(max(values), 2)]
            for figure, values in sorted(means.items())}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", type=Path, help="a line for each: its name, and its start and end as `date +%%s`")
    parser.add_argument("nodes", type=Path, nargs="+", help="the folders of some hosts, or of some donors")
    parser.add_argument("--foretold", type=Path, help="what `at-risk --json` said of the donors that died together")
    args = parser.parse_args()
    hosts = {node.name: json.loads(path.read_text()) for node in args.nodes if (path := node / "load.json").exists()}
    samples = [list(map(json.loads, (node / "usage.json").read_text().splitlines())) for node in args.nodes]
    kinds = collections.defaultdict(list)
    for name, line in (item for load in hosts.values() for item in load["timelines"].items()):
        for kind in {name, name.partition("-")[0]}:
            kinds[kind].append(line)
    for name, start, end in map(str.split, args.phases.read_text().splitlines()):
        span = int(start), int(end)
        print(json.dumps({"phase": name, **usage(samples, *span)}))
        for kind, timelines in sorted(kinds.items()):
            print(json.dumps({"phase": name, "kind": kind, **latency(timelines, *span)}))
    if not hosts:
        return False
    named = json.loads(args.foretold.read_text())["processes"] if args.foretold else []
    outcome = verdict(hosts, {f"{process['host']}/{process['name']}" for process in named})
    print(json.dumps(outcome))
    return bool(outcome["failed"])


if __name__ == "__main__":
    sys.exit(main())
