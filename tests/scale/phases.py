#!/usr/bin/python3
"""Sums up the records that crowd.py made on many hosts, whose clocks must agree to well within a second."""

import argparse
import json
import statistics
from pathlib import Path


def describe(records, start, end):
    """The fleet's p99 in a second is the median of its hosts'."""
    seconds = [[record["seconds"][str(time)] for record in records if str(time) in record["seconds"]]
               for time in range(start, end)]
    p99s = [[host["access_p99_us"] for host in hosts if "access_p99_us" in host] for hosts in seconds]
    fleet = [statistics.median(hosts) for hosts in p99s if hosts]
    longest = {kind: max(host[f"longest_{kind}_us"] for hosts in seconds for host in hosts)
               for kind in ("read", "write")}
    return (f"p99 {statistics.median(fleet) / 1e3:.2f} ms, in the worst second {max(fleet) / 1e3:.2f} ms; "
            f"longest read {longest['read'] / 1e3:.0f} ms, write {longest['write'] / 1e3:.0f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", type=Path, help="a line for each: its name, and its start and end as `date +%%s`")
    parser.add_argument("records", type=Path, nargs="+")
    args = parser.parse_args()
    records = [json.loads(path.read_text()) for path in args.records]
    print(f"{len(records)} hosts:", ", ".join(f"{sum(record[total] for record in records)} {total}"
                                              for total in ("processes", "failed", "accesses", "wrong_reads")))
    for name, start, end in map(str.split, args.phases.read_text().splitlines()):
        print(f"{name}: {describe(records, int(start), int(end))}")


if __name__ == "__main__":
    main()
