#!/usr/bin/python3
"""Times a service through snapshots, restarts and monitoring, and prints the figures as JSON. See docs/scale.md."""

import contextlib
import json
import os
import signal
import statistics
import time

from crowd import Program, await_warm, finish
from local_cluster import BUILD, Cluster, MiB, execute
from one_machine import Spread, run_scenario


def start_service(cluster, host=0, mib=128, rate=1000, **options):
    """A graph service that writes half its accesses."""
    quota = f"{mib // 4}M"
    return Program(cluster.socket(host), {"reserve": quota, "limit": quota}, "graph", size=f"{mib}M", rate=rate,
                   writes=0.5, **options)


def tail(programs, start, end):
    """Of the seconds that ended in between."""
    seconds = [line for program in programs for line in program.lines() if start + 1 < line.get("ended", 0) <= end]
    if not seconds:
        return {}
    p99s = [line["query_p99_us"] for line in seconds]
    return {"median_query_p99_us": round(statistics.median(p99s)), "mean_query_p99_us": round(statistics.mean(p99s)),
            "worst_query_p99_us": round(max(p99s)),
            **{f"longest_{access}_ms": round(max(line[f"longest_{access}_us"] for line in seconds) / 1e3, 1)
               for access in ("read", "write")}}


def watch(programs, seconds, meanwhile=lambda: None):
    """Calls `meanwhile` at the start of each second."""
    start = time.time()
    for second in range(seconds):
        meanwhile()
        time.sleep(max(0, start + second + 1 - time.time()))
    return tail(programs, start, time.time())


@contextlib.contextmanager
def confined(cpus):
    """What is started meanwhile stays on these."""
    everywhere = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    yield
    os.sched_setaffinity(0, everywhere)


def keep_apart(cluster):
    """Gives the donors the last half of the CPUs, and the host and whatever starts from now on the first."""
    cpus = sorted(os.sched_getaffinity(0))
    halves = {"hosts": cpus[:(len(cpus) + 1) // 2], "donors": cpus[len(cpus) // 2:]}
    status = cluster.status()
    for role, half in halves.items():
        for node in status[role]:
            execute(["taskset", "-acp", ",".join(map(str, half)), node["pid"]])
    return confined(halves["hosts"])


def snapshots(writers=4, writer_mib=1024, period="3s", seconds=12):
    """A service beside random writers, which first do not fork and then do."""
    with Cluster(donors=3, cache=f"{64 + 64 * writers}M", donor_size=f"{4 * writers * writer_mib + 512}M") as cluster, \
            keep_apart(cluster), start_service(cluster) as service:
        await_warm([service])
        figures = {}
        for name, every in ("no_forks", "0s"), ("forks", period):
            neighbours = [cluster.start([BUILD / "tests" / "snapshotter", f"{writer_mib}M", every])
                          for _ in range(writers)]
            assert all(neighbour.stdout.readline() == "full\n" for neighbour in neighbours)
            figures[name] = watch([service], seconds)
            rates = [json.loads(neighbour.communicate()[0])["writes_per_second"] for neighbour in neighbours]
            assert not any(neighbour.returncode for neighbour in neighbours)
            figures[name]["writes_per_second"] = sum(rates)
        return figures | {"failed": finish([service])["failed"]}


def large_host(processes=47, space_mib=117 << 10, written_mib=16, seconds=8):
    """A service among processes that have committed far more than they wrote. Status is polled; the daemon restarts.

    Donors promise only what their tmpfs could hold. So start this after `unshare -m` and
    `mount -t tmpfs -o size=64T tmpfs /dev/shm`."""
    with Cluster(donors=4, cache=f"{8 * processes + 128}M", donor_size=f"{processes * space_mib + 1024}M",
                 unbacked=True) as cluster, start_service(cluster) as service:
        neighbours = []
        for _ in range(processes):
            neighbours.append(Spread(cluster, space_mib * MiB, written_mib * MiB, 4 * MiB))
            neighbours[-1].answer()
        await_warm([service])
        times = []

        def poll():
            asked = time.monotonic()
            cluster.status()
            times.append(time.monotonic() - asked)

        figures = {"steady": watch([service], seconds), "polled": watch([service], seconds, poll),
                   "status_ms": round(1e3 * statistics.median(times))}
        killed = time.time()
        cluster.kill("host0")
        figures["exit_seconds"] = round(time.time() - killed, 2)
        cluster.up()
        figures["ready_seconds"] = round(time.time() - killed, 2)
        with contextlib.suppress(AssertionError):
            cluster.wait_for(lambda status: status["hosts"][0]["state"] == "up" and not status["single_copy_bytes"],
                             timeout=max(10 * seconds, 30))
            figures["two_copies_seconds"] = round(time.time() - killed, 2)
        time.sleep(2)
        figures["restart"] = tail([service], killed - 1, time.time())
        for neighbour in neighbours:
            neighbour.ask("scan")
        return figures | {"failed": finish([service])["failed"]}


def donor_restarts(hosts=8, donors=4, scans=6, donor_mib=2048, rate=20, link="25Gbit", latency="1ms", away=0.7,
                   apart=3.0):
    """Donors of one CPU each are stopped in turn, and started `away` seconds later, with no regard for ok-to-stop."""
    cpus = sorted(os.sched_getaffinity(0))
    with Cluster(hosts=hosts, donors=donors, cache=f"{32 + 4 * scans}M", link=link, latency=latency,
                 donor_size=f"{3 * donor_mib + 64 * hosts}M") as cluster, contextlib.ExitStack() as stack:
        size = f"{donor_mib * donors // 2 // hosts // scans}M"
        programs = [stack.enter_context(start_service(cluster, host, 8, rate=50, warm_up=0)) for host in range(hosts)]
        programs += [stack.enter_context(Program(cluster.socket(host), {"limit": "4M"}, "scan", size=size, rewrite=True,
                                                 rate=rate, warm_up=0)) for host in range(hosts) for _ in range(scans)]
        await_warm(programs)
        figures = {"steady": watch(programs, 4)}
        cluster.status()
        began = time.time()
        for donor in range(donors):
            cluster.kill(f"donor{donor}", signal.SIGTERM)
            time.sleep(away)
            with confined([cpus[donor % len(cpus)]]):
                cluster.up()
            time.sleep(max(0, began + (donor + 1) * apart - time.time()))
        time.sleep(2)
        return figures | {"restarts": tail(programs, began - 1, time.time()), "failed": finish(programs)["failed"]}


def two_deaths(donors=4, scan_mib=512, rate=0, seconds=3):
    """A service beside a scan that rewrites. The fullest donor is killed, and after the repair the next."""
    with Cluster(donors=donors, cache="128M", donor_size=f"{2 * scan_mib + 512}M") as cluster, keep_apart(cluster), \
            start_service(cluster, rate=rate) as service, \
            Program(cluster.socket(), {}, "scan", size=f"{scan_mib}M", rewrite=True) as scan:
        await_warm([service, scan])
        figures = {"steady": watch([service], seconds)}
        for death in "first", "second":
            alive = [donor for donor in cluster.status()["donors"] if donor["state"] == "up"]
            killed = time.time()
            cluster.kill(max(alive, key=lambda donor: donor["committed_bytes"])["name"])
            cluster.wait_for(lambda status: time.time() > killed + 4 and not status["single_copy_bytes"])
            figures[death] = tail([service], killed - 1, time.time())
        return figures | {"failed": finish([service, scan])["failed"]}


if __name__ == "__main__":
    raise SystemExit(run_scenario(__doc__, snapshots, large_host, donor_restarts, two_deaths))
