#!/usr/bin/python3
"""Measures a host whose processors are short, and programs under cgroup limits. Needs root. Prints JSON lines.

Every program has a session of its own, so the scheduler treats each as it would a separate unit. All reads are checked.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import time
from pathlib import Path

from usage import cpu_seconds, stolen_seconds, thread_rates

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from cgroups import CpuCgroup, MemoryCgroup  # noqa: E402
from local_cluster import FARFENCE, Cluster, flags, wait_until  # noqa: E402

CPUS = sorted(os.sched_getaffinity(0))
HOST_CPUS = CPUS[:len(CPUS) - len(CPUS) // 4]
DONOR_CPUS = CPUS[len(HOST_CPUS):] or CPUS
NODES = "host0", "donor0", "donor1", "donor2"
SECONDS = 4
ROUNDS = 5
PATIENCE = 300
SERVICE = {"name": "service", "reserve": "32M", "limit": "32M"}


def scaled(count):
    """For a machine of 32 CPUs, and in proportion on a smaller one."""
    return max(round(count * min(len(CPUS), 32) / 32), 1)


class Host(Cluster):
    """Its donors have a quarter of the CPUs, as if they were other machines. It and its programs have the rest."""

    def __init__(self, cache):
        os.sched_setaffinity(0, CPUS)
        # A donor that spins would keep another from its CPU.
        options = {"donor_option": "polling-cores=0"} if len(DONOR_CPUS) < 6 else {}
        super().__init__(cache=cache, donors=3, donor_size="8G", **options)
        for node in NODES:
            for thread in os.listdir(f"/proc/{self.pid(node)}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), HOST_CPUS if node == "host0" else DONOR_CPUS)
        os.sched_setaffinity(0, HOST_CPUS)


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


def start_service(cluster, terms=SERVICE, rate=2000, **options):
    return Workload(cluster, terms, "graph", duration=f"{SECONDS}s", sleep=True, rate=rate, warm_up=1, **options).warm()


def follow(cluster, service):
    """The service's query p99, and what its threads and the daemons' got of the processors meanwhile."""
    daemons = [cluster.pid(node) for node in NODES]
    stolen, began = stolen_seconds(), time.monotonic()
    threads = thread_rates([service.process.pid, *daemons], SECONDS - 1.5)
    report = service.report()
    return {"query_p99_ms": round(report["query_p99_us"] / 1000, 2), "miss_p99_us": round(report["miss_p99_us"]),
            "stolen_cores": round((stolen_seconds() - stolen) / (time.monotonic() - began), 2), "threads": threads}


def start():
    """47 busy batch programs start at once beside a service. A quarter are scans, and the rest compute in the cache."""
    with Host(cache="4G") as cluster:
        for far in (False, True) * ROUNDS:
            service = start_service(cluster, SERVICE if far else None)
            batch = [Workload(cluster, {} if far else None, "graph", size="16M", rate=0) for _ in range(scaled(35))]
            batch += [Workload(cluster, {"limit": "32M"} if far else None, "scan", size="128M")
                      for _ in range(scaled(12))]
            yield {"variant": "far" if far else "native", **follow(cluster, service)}
            for program in batch:
                assert program.process.poll() is None, f"{program.process.args} has ended"
                program.process.kill()


def forker():
    """A service alone, and beside a program that loops on fork and mprotect with 2 GiB resident.

    What that neighbour costs when it runs outside farfence is the floor.
    """
    with Host(cache="4352M") as cluster:
        neighbours = {"native neighbour": Workload(cluster, None, "forker").warm(),
                      "far neighbour": Workload(cluster, {}, "forker").warm()}
        for variant in ["alone", *neighbours] * ROUNDS:
            for name, neighbour in neighbours.items():
                neighbour.process.send_signal(signal.SIGCONT if name == variant else signal.SIGSTOP)
            yield {"variant": variant, **follow(cluster, start_service(cluster))}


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
    with Host(cache="1G") as cluster:
        victim = cluster.pid("donor0")
        start_writers(cluster, scaled(200))
        samples = [timed_status(cluster) for _ in range(8) if not time.sleep(0.25)]
        untrue = sum(any(node["state"] != "up" for node in answer["hosts"] + answer["donors"]) for _, answer in samples)
        began = time.monotonic()
        os.kill(victim, signal.SIGKILL)
        time.sleep(4)  # Until the donor counts as down.
        wait_until(lambda: timed_status(cluster)[1]["single_copy_bytes"] == 0, PATIENCE, "two copies")
        yield {"worst_status_seconds": round(max(seconds for seconds, _ in samples), 2),
               "statuses_with_live_nodes_down": untrue, "repair_seconds": round(time.monotonic() - began, 1)}


def riding():
    """How scans and their daemon divide the host with as many busy programs outside farfence. Half is fair."""
    with Host(cache="1G") as cluster:
        scans = [Workload(cluster, {"limit": "32M"}, "scan", size="128M") for _ in HOST_CPUS]
        for scan in scans:
            scan.warm()
        outsiders = [cluster.spawn(["sh", "-c", "while :; do :; done"]).pid for _ in HOST_CPUS]
        time.sleep(SECONDS)
        yield {"outsiders_share": round(cpu_seconds(outsiders) / SECONDS / len(HOST_CPUS), 2)}


def quota():
    """A service that needs about 0.3 cores: without a CPU quota, the same asleep in its misses, and with one of 0.7."""
    with CpuCgroup(0.7) as cgroup, Host(cache="128M") as cluster:
        variants = {"free": (SERVICE, None), "asleep": ({**SERVICE, "wait": "sleep"}, None), "quota": (SERVICE, cgroup)}
        for variant, (terms, place) in [*variants.items()] * ROUNDS:
            service = start_service(cluster, terms, cgroup=place, rate=8000)
            before = cgroup.periods_throttled()
            yield {"variant": variant, **follow(cluster, service), "throttled": cgroup.periods_throttled() - before}


def memory():
    """A scan of 1 GiB in a memory cgroup of 256 MiB, on a host with 2 GiB of cache; and the same with --limit."""
    figures = {}
    with MemoryCgroup(256) as cgroup, Host(cache="2G") as cluster:
        for name, terms, place in ("limit", {"limit": "200M"}, None), ("cgroup", {}, cgroup):
            scan = Workload(cluster, terms, "scan", cgroup=place, size="1G", rewrite=True, duration=f"{SECONDS}s")
            scan.process.wait(PATIENCE)
            killed = scan.process.returncode == -signal.SIGKILL
            figures[f"{name}_gib_per_second"] = "killed" if killed else round(scan.report()["gib_per_second"], 2)
    yield figures


CASES = {case.__name__: case for case in (start, forker, status, riding, quota, memory)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    for name in parser.parse_args().only:
        for figures in CASES[name]():
            print(json.dumps({"case": name, **figures}), flush=True)
