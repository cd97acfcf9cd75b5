#!/usr/bin/python3
"""Prints each real program's slowdown at full size, as the table in journal/program-costs.md.

Every output is compared with the native one. 100% is the most that the job holds when nothing limits it.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "system"))

from jobs import JOBS, Job, Trial  # noqa: E402
from local_cluster import Cluster, MiB  # noqa: E402
from paging import Outcome, run_far  # noqa: E402

HEADER = """\
| Program | Memory | Native | 100% | 50% | 25% | Misses at 25% | 25%, donor killed |
|---|--:|--:|--:|--:|--:|--:|--:|"""
REPEAT_SECONDS = 10  # Short jobs repeat their native and 100% runs in turn for this long.


class Measurement:
    """The trials of one job."""

    def __init__(self, job: Job, native: Trial) -> None:
        self.job = job
        self.native = native
        self.expected = ""

    def native_seconds(self) -> float:
        self.expected = self.job.run(self.native)
        return self.native.seconds

    def far(self, limit: int | None, kill_at_misses: int | None = None) -> Outcome:
        room = f"{4 * self.native.mib + 1024}M"
        with Cluster(cache=room, donors=4, donor_size=room) as cluster:
            outcome = run_far(self.job, self.native, cluster, limit, kill_at_misses, sample_seconds=0.1)
        assert outcome.output == self.expected, "wrong output"
        assert kill_at_misses is None or outcome.misses_at_kill, "no donor was killed"
        return outcome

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


def measure(job: Job, timeout: float, resident_only: bool) -> str:
    cells = [job.name]
    with tempfile.TemporaryDirectory() as directory:
        measurement = Measurement(job, Trial(job.full_mib, Path(directory), prefix=[], timeout=timeout))
        try:
            for cell in measurement.cells(resident_only):
                cells.append(cell)
        except subprocess.TimeoutExpired:
            cells.append(f"over {timeout:.0f} s")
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
    options = parser.parse_args()
    if unknown := set(options.names) - {job.name for job in JOBS}:
        parser.error(f"no such job: {', '.join(sorted(unknown))}")

    jobs = [job for job in JOBS if job.name in options.names or not options.names]
    with ThreadPoolExecutor(options.parallel) as pool:
        rows = list(pool.map(lambda job: measure(job, options.timeout, options.resident_only), jobs))
    print(HEADER, *rows, sep="\n")
    sys.exit(any("FAILED" in row for row in rows))


if __name__ == "__main__":
    main()
