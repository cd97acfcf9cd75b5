#!/usr/bin/python3
"""Prints each real program's slowdown at full size, as the table in journal/program-costs.md.

Every output is compared with the native one. 100% is the most that the job holds when nothing limits it.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "system"))

from jobs import JOBS, Job, Trial  # noqa: E402
from local_cluster import Cluster, MiB, wait_until  # noqa: E402
from paging import Outcome, run_far  # noqa: E402

HEADER = """\
| Program | Memory | Native | 100% | 50% | 25% | Misses at 25% | 25%, donor killed |
|---|--:|--:|--:|--:|--:|--:|--:|"""
EXPLAINED_HEADER = """\
| Program | Native | With cache for half its data | By `explain` | Ratio |
|---|--:|--:|--:|--:|"""
REPEAT_SECONDS = 10  # Short jobs repeat their native and 100% runs in turn for this long.


def explained_slowdown(cluster: Cluster, name: str) -> float:
    """Over the whole life of a run that is ending."""
    def answer() -> dict:
        return json.loads(cluster.cli("explain", name, "--json").stdout)

    wait_until(lambda: "ended_seconds_ago" in answer())
    ended = answer()
    return min(ended["curve"], key=lambda point: abs(point["bytes"] - ended["quota_bytes"]))["slowdown"]


class Measurement:
    """The trials of one job."""

    def __init__(self, job: Job, native: Trial) -> None:
        self.job = job
        self.native = native
        self.expected = ""
        self.explained = 0.0  # Of the last run.

    def native_seconds(self) -> float:
        self.expected = self.job.run(self.native)
        return self.native.seconds

    def far(self, limit: int | None, kill_at_misses: int | None = None, explain: bool = False) -> Outcome:
        room = f"{4 * self.native.mib + 1024}M"
        with Cluster(cache=room, donors=4, donor_size=room) as cluster:
            outcome = run_far(self.job, self.native, cluster, limit, kill_at_misses, sample_seconds=0.1)
            if explain:
                self.explained = explained_slowdown(cluster, self.job.name)
        assert outcome.output == self.expected, "wrong output"
        assert kill_at_misses is None or outcome.misses_at_kill, "no donor was killed"
        return outcome

    def explained_cells(self) -> Iterator[str]:
        seconds = self.native_seconds()
        slowdown = self.far(self.native.mib * MiB // 2, explain=True).seconds / seconds
        yield from (f"{seconds:.1f} s", f"{slowdown:.1f}x", f"{self.explained:.1f}x")
        yield f"{self.explained / slowdown:.2f}"

    def cells(self, resident_only: bool) -> Iterator[str]:
        natives: list[float] = []
        wholes: list[Outcome] = []
        while sum(natives) + sum(whole.seconds for whole in wholes) < REPEAT_SECONDS:
            natives.append(self.native_seconds())
            wholes.append(self.far(None))
        seconds = statistics.median(natives)
        memory = max(whole.peak_resident_bytes for whole in wholes)
        yield from (f"{memory // MiB:,} MiB", f"{seconds:.1f} s")
        yield f"{statistics.median(whole.seconds for whole in wholes) / seconds:.2f}x"
        if resident_only:
            return
        yield f"{self.far(memory // 2).seconds / seconds:.1f}x"
        quarter = self.far(memory // 4)
        yield from (f"{quarter.seconds / seconds:.1f}x", f"{quarter.misses:,}")
        yield f"{self.far(memory // 4, 1 + quarter.misses // 4).seconds / seconds:.1f}x"


def measure(job: Job, options: argparse.Namespace) -> str:
    cells = [job.name]
    with tempfile.TemporaryDirectory() as directory:
        mib = min(job.full_mib, options.most_mib)
        measurement = Measurement(job, Trial(mib, Path(directory), prefix=[], timeout=options.timeout))
        try:
            for cell in measurement.explained_cells() if options.explain else measurement.cells(options.resident_only):
                cells.append(cell)
        except subprocess.TimeoutExpired:
            cells.append(f"over {options.timeout:.0f} s")
        except (AssertionError, subprocess.CalledProcessError) as error:
            cells.append(f"FAILED: {error}")
    row = f"| {' | '.join(cells)} |"
    print(row, file=sys.stderr)  # As progress.
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="JOB", help=", ".join(job.name for job in JOBS))
    parser.add_argument("--parallel", type=int, default=4, help="jobs at once")
    parser.add_argument("--timeout", type=float, default=150, help="seconds for one run")
    parser.add_argument("--resident-only", action="store_true", help="leave out the runs that page")
    parser.add_argument("--explain", action="store_true", help="check the slowdown that `explain` gives")
    parser.add_argument("--most-mib", type=int, default=sys.maxsize, help="make no job's data larger")
    options = parser.parse_args()
    if unknown := set(options.names) - {job.name for job in JOBS}:
        parser.error(f"no such job: {', '.join(sorted(unknown))}")

    jobs = [job for job in JOBS if job.name in options.names or not options.names]
    with ThreadPoolExecutor(options.parallel) as pool:
        rows = list(pool.map(lambda job: measure(job, options), jobs))
    print(EXPLAINED_HEADER if options.explain else HEADER, *rows, sep="\n")
    sys.exit(any("FAILED" in row for row in rows))


if __name__ == "__main__":
    main()
