#!/usr/bin/python3
"""Compares farfence with the kernel's swap over NBD: a service beside two scans, in the same memory. Prints JSON.

Swap is a setting of the whole machine, so both run in an emulated guest, where counts mean more than times.
It needs Debian's nbdkit and nbd-client, besides what the tests need.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / folder) for folder in ("", "system")]
from guest_machine import REPORTS, run_in_guest  # noqa: E402
from local_cluster import FARFENCE, IN_A_GUEST, Cluster, MiB, execute, flags, wait_until  # noqa: E402

OWN_BYTES = 3 * MiB  # What a cgroup also counts: stacks, page tables, and the records by which values are checked.
GROUP = Path("/sys/fs/cgroup/programs")
PROGRAMS = "service", "scan", "rewriter"
CASES = ["farfence", "swap, one cgroup", "swap, a cgroup for each"]


def turn_swap_on():
    execute(["nbdkit", "--ipaddr", "127.0.0.1", "memory", "1G"])
    execute(["nbd-client", "-swap", "-block-size", "4096", "127.0.0.1", "/dev/nbd0"])
    execute(["mkswap", "/dev/nbd0"])
    execute(["swapon", "/dev/nbd0"])


@contextlib.contextmanager
def cgroups(settings):
    (GROUP.parent / "cgroup.subtree_control").write_text("+memory")
    GROUP.mkdir()
    (GROUP / "cgroup.subtree_control").write_text("+memory")
    for name in PROGRAMS:
        (GROUP / name).mkdir()
    for setting, value in settings.items():
        (GROUP / setting).write_text(str(value))
    yield
    for name in *PROGRAMS, "":
        wait_until(lambda: "populated 0" in (GROUP / name / "cgroup.events").read_text())
        (GROUP / name).rmdir()


class Workload:
    """It runs in the cgroup of its name."""

    def __init__(self, name, prefix, kind, **options):
        self.group, self.output = GROUP / name, tempfile.NamedTemporaryFile("w+")
        options = flags(duration="1h", json=True, timeline=True, sleep=True, **options)
        self.process = subprocess.Popen([*prefix, FARFENCE, "bench", "workload", kind, *options], stdout=self.output,
                                        preexec_fn=lambda: (self.group / "cgroup.procs").write_text("0"))

    def await_warm(self):
        wait_until(lambda: Path(self.output.name).stat().st_size or self.process.poll(), timeout=150)
        print(f"{time.monotonic():.0f} s: {self.group.name} is warm", file=sys.stderr)

    def held_mib(self):
        """Without the programs' files, which count for whoever read them first."""
        counts = dict(map(str.split, (self.group / "memory.stat").read_text().splitlines()))
        return (int((self.group / "memory.current").read_text()) - int(counts["file"]) + int(counts["shmem"])) / MiB

    def finish(self):
        """Returns its record of each second. A wrong value would have changed its exit status."""
        self.process.terminate()
        assert self.process.wait() == 0, f"{self.process.args} ended with status {self.process.returncode}"
        return [json.loads(line) for line in Path(self.output.name).read_text().splitlines()[:-1]]


def figures_of(seconds, began, ended):
    """Quantiles are those of the median second."""
    seconds = [second for second in seconds if began + 1 < second["ended"] <= ended]
    length, accesses, misses = (sum(second[key] for second in seconds) for key in ("seconds", "accesses", "misses"))
    return {"hit_rate": round(1 - misses / max(accesses, 1), 4), "accesses_a_second": round(accesses / length),
            "misses_a_second": round(misses / length)} | {
        key: round(statistics.median(second[key] for second in seconds)) for key in ("access_p99_us", "query_p99_us")}


def measure(options, service_prefix=(), scan_prefix=()):
    def phase():
        began = time.time()
        time.sleep(options.seconds)
        return began, time.time()

    service = Workload("service", service_prefix, "graph", size=4 * options.share * MiB, rate=options.rate, warm_up=8)
    service.await_warm()
    alone = phase()
    scans = [Workload(name, scan_prefix, "scan", size=6 * options.share * MiB, writes=writes, warm_up=0)
             for writes, name in enumerate(PROGRAMS[1:])]
    for scan in scans:
        scan.await_warm()
    beside = phase()
    held = {"service_mib": round(service.held_mib(), 1), "scans_mib": round(sum(map(Workload.held_mib, scans)), 1)}
    seconds = service.finish()
    return held | {"alone": figures_of(seconds, *alone), "beside_scans": figures_of(seconds, *beside),
                   "scanned_pages_a_second": sum(figures_of(scan.finish(), *beside)["accesses_a_second"]
                                                 for scan in scans)}


def run_cases(options):
    """Yields the figures of each of CASES. Under farfence the cgroups only count."""
    share = options.share * MiB
    with cgroups({}), Cluster(cache=len(PROGRAMS) * share, unbacked=True, latency="0us", link=0,
                              donor_option="polling-cores=0") as cluster:
        cluster.run_options = {"attach": "at-once"}
        yield measure(options, cluster.prefix(reserve=share, limit=share), cluster.prefix())
    with cgroups({"memory.max": len(PROGRAMS) * (share + OWN_BYTES)}):
        yield measure(options)
    with cgroups({f"{name}/memory.max": share + OWN_BYTES for name in PROGRAMS}):
        yield measure(options)


def compare(options):
    turn_swap_on()
    with open(REPORTS, "w") as port:
        for figures, case in zip(run_cases(options), CASES):
            print(json.dumps({"case": case} | figures), file=port, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--share", type=int, default=8,
                        help="MiB of local memory for each program. The service has 4 times as much data, and a scan 6")
    parser.add_argument("--rate", type=float, default=50, help="the service's queries a second")
    options = parser.parse_args()
    if IN_A_GUEST:
        return compare(options)
    script = Path(__file__).resolve()
    console, results = run_in_guest([sys.executable, str(script), *sys.argv[1:]], script.parent, "6.18",
                                    modules=["nbd"], cores=6, mib=4096)
    print(*map(json.dumps, results), sep="\n")
    if len(results) < len(CASES):
        sys.exit(console)


if __name__ == "__main__":
    main()
