#!/usr/bin/python3
"""Measures a host whose processors are short, and programs under cgroup limits. Needs root. Prints JSON lines.

Every program has a session of its own, so the scheduler treats each as it would a separate unit. All reads are checked.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from cgroups import CpuCgroup, MemoryCgroup  # noqa: E402
from local_cluster import FARFENCE, Cluster, flags, wait_until  # noqa: E402

CPUS = len(os.sched_getaffinity(0))
SECONDS = 6
PATIENCE = 300
SERVICE = {"name": "service", "reserve": "32M", "limit": "32M"}


class Workload:
    """`farfence bench workload KIND`, in a run with these terms, or natively if they are None."""

    def __init__(self, cluster, terms, kind, cgroup=None, **options):
        words = flags(json=True, timeline=True, **{"duration": "1h", **options})
        prefix = [] if terms is None else cluster.prefix(**terms)
        self.process = cluster.spawn([*prefix, FARFENCE, "bench", "workload", kind, *words],
                                     preexec_fn=cgroup and cgroup.enter)

    def warm(self):
        assert self.process.stdout.readline(), f"{self.process.args} ended with status {self.process.wait()}"
        return self

    def report(self):
        output, _ = self.process.communicate(timeout=PATIENCE)
        assert self.process.returncode == 0, f"{self.process.args} ended with status {self.process.returncode}"
        return json.loads(output.splitlines()[-1])


def start_service(cluster, terms=SERVICE, **options):
    return Workload(cluster, terms, "graph", **{"duration": f"{SECONDS}s", "sleep": True, **options}).warm()


def p99_of(service):
    return round(service.report()["query_p99_us"] / 1000, 2)


def cpu_seconds(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / 100


def start():
    """Busy batch programs start at once beside a service."""
    figures = {}
    for name, far in ("native", False), ("far", True):
        with Cluster(cache="1G", donor_size="8G", donors=4) as cluster:
            service = start_service(cluster, SERVICE if far else None)
            for _ in range(47):
                Workload(cluster, {} if far else None, "random", size="128M")
            figures[f"{name}_query_p99_ms"] = p99_of(service)
    return figures


def start_writers(cluster, count):
    writers = [Workload(cluster, {"limit": "2M"}, "random", size="8M", writes=1, warm_up=0) for _ in range(count)]
    for writer in writers:
        writer.warm()


def timed_status(cluster):
    began = time.monotonic()
    result = cluster.cli("status", "--json", check=False, start_new_session=True)
    return time.monotonic() - began, json.loads(result.stdout)


def status():
    """`farfence status` beside 200 random writers, and then the repair of a killed donor."""
    with Cluster(cache="1G", donor_size="4G", donors=4) as cluster:
        victim = cluster.pid("donor0")
        start_writers(cluster, 200)
        samples = [timed_status(cluster) for _ in range(10) if not time.sleep(0.5)]
        untrue = sum(any(node["state"] != "up" for node in answer["hosts"] + answer["donors"]) for _, answer in samples)
        began = time.monotonic()
        os.kill(victim, 9)
        time.sleep(4)  # Until the donor counts as down.
        wait_until(lambda: timed_status(cluster)[1]["single_copy_bytes"] == 0, PATIENCE, "two copies")
        return {"worst_status_seconds": round(max(seconds for seconds, _ in samples), 2),
                "statuses_with_live_nodes_down": untrue, "repair_seconds": round(time.monotonic() - began, 1)}


def riding():
    """The cores left to programs outside farfence, one for each CPU, beside scans: with a service, and without."""
    figures = {}
    with Cluster(cache="1G", donor_size="4G", donors=4) as cluster:
        for scan in [Workload(cluster, {"limit": "32M"}, "scan", size="128M") for _ in range(max(CPUS // 2, 1))]:
            scan.warm()
        outsiders = [cluster.spawn(["sh", "-c", "while :; do :; done"]).pid for _ in range(CPUS)]
        groups = {"outsiders": outsiders, "host": [cluster.pid("host0")],
                  "donors": [cluster.pid(f"donor{index}") for index in range(4)]}
        for name in "without_service", "with_service":
            service = start_service(cluster) if name == "with_service" else None
            before = {group: sum(map(cpu_seconds, pids)) for group, pids in groups.items()}
            time.sleep(SECONDS - 2)
            figures[name] = {f"{group}_cores": round((sum(map(cpu_seconds, pids)) - before[group]) / (SECONDS - 2), 2)
                             for group, pids in groups.items()}
        return {**figures, "query_p99_ms": p99_of(service)}


def quota():
    """A busy service with a CPU quota of 0.7 cores, and without."""
    with CpuCgroup(0.7) as cgroup, Cluster(cache="128M", donor_size="1G") as cluster:
        return {f"{name}_query_p99_ms": p99_of(start_service(cluster, cgroup=place, rate=8000))
                for name, place in [("free", None), ("quota", cgroup)]}


def memory():
    """A scan of 1 GiB in a memory cgroup of 256 MiB, on a host with 2 GiB of cache; and the same with --limit."""
    figures = {}
    with MemoryCgroup(256) as cgroup, Cluster(cache="2G", donor_size="2G") as cluster:
        for name, terms, place in ("limit", {"limit": "200M"}, None), ("cgroup", {}, cgroup):
            scan = Workload(cluster, terms, "scan", cgroup=place, size="1G", rewrite=True, duration=f"{SECONDS}s")
            scan.process.wait(PATIENCE)
            killed = scan.process.returncode == -9
            figures[f"{name}_gib_per_second"] = "killed" if killed else round(scan.report()["gib_per_second"], 2)
    return figures


CASES = {case.__name__: case for case in (start, status, riding, quota, memory)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    for name in parser.parse_args().only:
        print(json.dumps({"case": name, **CASES[name]()}), flush=True)
