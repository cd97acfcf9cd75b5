#!/usr/bin/python3
"""Overloads real daemons on one machine, through links that charge for each packet. Needs root. Prints JSON lines.

FARFENCE_BUILD names the build or the installed release to run. table.py makes tables of the lines.
"""

import argparse
import ctypes
import json
import signal
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / folder) for folder in ("system", "faults", "scale")]
from fleet import Fleet  # noqa: E402
from local_cluster import execute  # noqa: E402
from scenarios import SCENARIOS  # noqa: E402

CLONE_NEWNET = 0x40000000
OPTIONS = {
    "hosts": (8, ""), "donors": (6, ""), "racks": (3, ""),
    "services": (8, "on each host"), "pairs": (20, "of a scan and a writer, on each host"),
    "mib": (4, "of each program"), "cache-mib": (1, "of each program"),
    "mbit": (400, "what a donor's link charges for bytes, each way"), "packet-us": (500, "and for each packet"),
    "offer": (7.5, "what the hosts' links add up to, over the donors'"),
    "mtu": (9000, ""), "queue-kib": (4096, "of each link, each way"), "round-trip-us": (200, ""),
    "services-share": (0.1, "of the donors' outgoing links"),
    "loads": ([1.0, 2.0, 4.0, 8.0], ""), "round-trips-ms": ([0.1, 10.0, 40.0, 60.0, 200.0], ""),
    "sweep-load": (1.0, "of the scenarios that change the links"),
    "death-load": (8.0, "under which donors die"),
    "settle": (3.0, "seconds from a change until its spell"), "seconds": (7.0, "of a spell"),
    "patience": (20, "seconds to wait for a recovery"),
}


def parse():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="scenarios:\n" + "\n".join(f"  {name:13}{play.__doc__}" for name, play in SCENARIOS.items()))
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="SCENARIO")
    for name, (default, meaning) in OPTIONS.items():
        kind = {"type": float, "nargs": "+"} if isinstance(default, list) else {"type": type(default)}
        parser.add_argument(f"--{name}", default=default, metavar="N", help=f"{meaning} (default: {default})", **kind)
    return parser.parse_args()


def main():
    terms = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in terms.only:
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a network namespace needs root"
        execute("ip link set lo up".split())
        with Fleet(terms=terms) as fleet:
            fleet.start_programs()
            for spell, figures in SCENARIOS[name](fleet):
                print(json.dumps({"scenario": name, "spell": spell, **figures}), flush=True)
            fleet.check_takeovers()


if __name__ == "__main__":
    main()
