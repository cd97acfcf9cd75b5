#!/usr/bin/python3
"""Times column scans of a table ten times the cache, as the table in journal/figures-not-repeated.md.

Each program runs twice, natively and in far memory, and the two take turns to scan. A wrong sum fails the run.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

sys.path += [str(Path(__file__).parents[2] / folder) for folder in ("system", "scale")]

from local_cluster import Cluster, GiB, flags  # noqa: E402
from usage import cpu_seconds  # noqa: E402

SCANNERS = Path(__file__).with_name("scanners.py")
PAGE_BYTES = 4096
HEADER = """\
| Scan | Native, GiB/s | Far, GiB/s | First pass | Fetched / used | Missed, % | Host's cores / GiB/s |
|---|--:|--:|--:|--:|--:|--:|"""

ONE_COLUMN = {"columns": 1, "summed": 1}
ROWS = {
    "duckdb": ("duckdb", {}),
    "pyarrow": ("pyarrow", {}),
    "pyarrow-4k": ("pyarrow", {"batch_rows": 4096}),
    "datafusion": ("datafusion", {}),
    "polars": ("polars", {}),
    "blocks-256k": ("blocks", {**ONE_COLUMN, "block_kib": 256}),
    "blocks-256k-again": ("blocks", {**ONE_COLUMN, "block_kib": 256, "same_order": True}),
    "blocks-700k": ("blocks", {**ONE_COLUMN, "block_kib": 701}),  # They begin within pages.
    "blocks-4m": ("blocks", {**ONE_COLUMN, "block_kib": 4096}),
}


@dataclass
class Pass:
    gib: float
    seconds: float
    fetched: int = 0
    misses: int = 0
    host_seconds: float = 0

    def rate(self) -> float:
        return self.gib / self.seconds


def scan(program: subprocess.Popen) -> Pass:
    print(file=program.stdin, flush=True)
    if not (line := program.stdout.readline()):
        sys.exit(f"{program.args} gave {program.wait()}")
    result = json.loads(line)
    return Pass(result["bytes"] / GiB, result["seconds"])


def watched_scan(program: subprocess.Popen, cluster: Cluster) -> Pass:
    def totals() -> tuple[int, int, float]:
        partitions = cluster.partitions()
        return (sum(partition["pages_read"] for partition in partitions),
                sum(partition["misses"] for partition in partitions), cpu_seconds([cluster.pid("host0")]))

    before = totals()
    done = scan(program)
    return Pass(done.gib, done.seconds, *(late - early for early, late in zip(before, totals())))


def summarize(name: str, natives: list[Pass], first: Pass, fars: list[Pass]) -> str:
    rates = [each.rate() for each in fars]
    gib = sum(each.gib for each in fars)
    pages = gib * GiB / PAGE_BYTES
    cells = [name, f"{statistics.median(each.rate() for each in natives):.1f}",
             f"{statistics.median(rates):.2f} ({min(rates):.2f}-{max(rates):.2f})", f"{first.rate():.2f}",
             f"{sum(each.fetched for each in fars) / pages:.2f}",
             f"{100 * sum(each.misses for each in fars) / pages:.1f}",
             f"{sum(each.host_seconds for each in fars) / gib:.1f}"]
    return f"| {' | '.join(cells)} |"


def measure(name: str, options: argparse.Namespace) -> str:
    program, shape = ROWS[name]
    common = {key: getattr(options, key) for key in ("mib", "seed", "threads", "columns", "summed", "batch_rows")}
    argv = [options.python, SCANNERS, program, *flags(**{**common, **shape})]
    cache_mib = options.cache_mib or options.mib // 10
    with Cluster(cache=f"{cache_mib}M", donor_size=f"{3 * options.mib + 8192}M") as cluster:
        native, far = cluster.spawn(argv), cluster.start(argv, name=name, **{"class": options.run_class})
        scan(native)
        first = scan(far)
        natives, fars = zip(*((scan(native), watched_scan(far, cluster)) for _ in range(options.passes)))
    return summarize(name, natives, first, fars)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SCAN", help=", ".join(ROWS))
    parser.add_argument("--python", default=sys.executable, help="one that has numpy, and the programs to be timed")
    parser.add_argument("--mib", type=int, default=1280, help="of the table")
    parser.add_argument("--cache-mib", type=int, help="if not a tenth of the table")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--columns", type=int, default=4)
    parser.add_argument("--summed", type=int, help="if not all columns")
    parser.add_argument("--batch-rows", type=int, default=65_536, help="of an Arrow record batch or a Polars chunk")
    parser.add_argument("--class", dest="run_class", choices=("batch", "latency"), default="batch", help="of the run")
    parser.add_argument("--passes", type=int, default=5, help="after the first")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    options = parser.parse_args()
    options.summed = options.summed or options.columns
    if unknown := set(options.names) - set(ROWS):
        parser.error(f"no such scan: {', '.join(sorted(unknown))}")

    print(f"seed {options.seed}", file=sys.stderr)
    print(HEADER)
    for name in options.names or ROWS:
        print(measure(name, options), flush=True)


if __name__ == "__main__":
    main()
