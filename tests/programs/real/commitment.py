#!/usr/bin/python3
"""Prints the room that programs take under each kind of commitment, as in docs/scale.md, or how fast they fill it."""

import argparse
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "system"))

from jobs import JOBS, Job, Trial  # noqa: E402
from local_cluster import Cluster, MiB, execute  # noqa: E402

KINDS = ("map", "touch")
POOL = """
import multiprocessing, numpy, time
array = numpy.ones(512 << 17)
with multiprocessing.get_context("fork").Pool(8):
    time.sleep(3)
"""
SNAPSHOT = """
import numpy, os, time
array = numpy.ones(512 << 17)
os.fork()
time.sleep(3)
"""
SLEEP = "class Sleep { public static void main(String[] words) throws Exception { Thread.sleep(3000); } }"
FILL = """
import ctypes, mmap, time
memory = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE)
began = time.monotonic()
ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(memory)), 1, len(memory))
print(round(1024 / (time.monotonic() - began)))
"""


def sleeping_jvm(trial: Trial) -> str:
    (trial.directory / "Sleep.java").write_text(SLEEP)
    execute(["javac", trial.directory / "Sleep.java"])
    return trial.output_of("java", "Sleep").decode()


def idle_jobs(python: str) -> list[Job]:
    def script(name: str, text: str) -> Job:
        return Job(name, lambda trial: trial.output_of(python, "-c", text).decode(), 0, 0)

    return [script("pandas", "import pandas, time; time.sleep(3)"), Job("sleeping-jvm", sleeping_jvm, 0, 0),
            script("pool", POOL), script("snapshot", SNAPSHOT)]


def peaks(job: Job, cluster: Cluster, commit: str) -> tuple[int, int]:
    """In MiB: the most that one process has written, and the most that the run has committed."""
    written = committed = 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as pool:
        trial = Trial(min(job.full_mib, 128), Path(directory), cluster.prefix(name=commit, commit=commit), timeout=150)
        running = pool.submit(job.run, trial)
        while not wait([running], 0.1).done:
            partitions = cluster.partitions(commit)
            written = max([written, *(partition["written_bytes"] for partition in partitions)])
            committed = max(committed, sum(partition["committed_bytes"] for partition in partitions))
        running.result()
    return written // MiB, committed // MiB


def print_fill_rates(cluster: Cluster) -> None:
    for terms in {"class": "batch"}, {"class": "latency"}, {"limit": "256M"}:
        rates: dict[str, list[int]] = {kind: [] for kind in KINDS}
        for kind in 5 * KINDS:
            rates[kind].append(int(cluster.run([sys.executable, "-c", FILL], commit=kind, **terms).stdout))
        print(terms, "MiB/s:", {kind: sorted(rates[kind]) for kind in KINDS}, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="JOB")
    parser.add_argument("--python", default=sys.executable, help="one that has pandas")
    parser.add_argument("--cache", default="2G")
    parser.add_argument("--fill", action="store_true", help="time the filling of 1 GiB instead")
    options = parser.parse_args()
    with Cluster(cache=options.cache, donors=3, donor_size="2G" if options.fill else "128G",
                 unbacked=not options.fill) as cluster:
        if options.fill:
            return print_fill_rates(cluster)
        print("| Program | Written, MiB | `map` | `touch` |\n|---|--:|--:|--:|")
        for job in idle_jobs(options.python) + JOBS:
            if job.name in options.names or not options.names:
                (_, mapped), (written, touched) = (peaks(job, cluster, kind) for kind in KINDS)
                print(f"| {job.name} | {written:,} | {mapped:,} | {touched:,} |", flush=True)


if __name__ == "__main__":
    main()
