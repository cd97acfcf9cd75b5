#!/usr/bin/python3
"""Takes one dimension at a time to full size on this machine, and prints the figures as JSON. See docs/scale.md."""

import argparse
import contextlib
import json
import re
import statistics
import sys
import time
from collections import Counter

from crowd import Program, await_warm, finish
from local_cluster import BUILD, Cluster, GiB, MiB
from usage import cpu_seconds, kernel_bytes, shared_bytes, thread_rates


def cores(pids, seconds):
    before = cpu_seconds(pids)
    time.sleep(seconds)
    return round((cpu_seconds(pids) - before) / seconds, 2)


def fullest(status):
    loads = [donor["committed_bytes"] for donor in status["donors"] if donor["state"] == "up"]
    return round(max(loads) * len(loads) / sum(loads), 3)


def kill_and_repair(cluster, repaired=lambda status: status["single_copy_bytes"] == 0):
    victim = cluster.status()["donors"][-1]
    began = time.monotonic()
    cluster.kill(victim["name"])
    cluster.wait_for(lambda status: status["single_copy_bytes"] > 0)
    cluster.wait_for(repaired, timeout=600)
    return {"killed_gib": round(victim["committed_bytes"] / GiB, 2),
            "repair_seconds": round(time.monotonic() - began, 1)}


def fleet(hosts=300, donors=40, donor_mib=512, rate=2, idle_seconds=10):
    """Many hosts and donors. A checking program runs on every host, a donor is killed, and another joins."""
    began = time.monotonic()
    with Cluster(hosts=hosts, donors=donors, cache="16M", donor_size=f"{2 * donor_mib + 256}M") as cluster, \
            contextlib.ExitStack() as stack:
        figures = {"ready_seconds": round(time.monotonic() - began, 2)}
        status = cluster.status()
        daemons = [node["pid"] for node in status["hosts"] + status["donors"]]
        figures["idle_cores"] = cores(daemons, idle_seconds)

        size = f"{donor_mib * donors // 2 // hosts}M"
        programs = [stack.enter_context(Program(cluster.socket(host), {"limit": "4M"}, "scan", size=size, writes=0.5,
                                                rate=rate)) for host in range(hosts)]
        await_warm(programs)
        figures["fullest_at_first"] = fullest(cluster.status())
        status = cluster.wait_for(lambda status: fullest(status) <= 1.15, timeout=120)
        figures["fullest_before"] = fullest(status)

        figures |= kill_and_repair(cluster)
        figures["fullest_after"] = fullest(cluster.status())

        began = time.monotonic()
        cluster.up(empty=True)
        status = cluster.wait_for(lambda status: status["donors"][-1]["committed_bytes"] * donors
                                  >= 0.8 * status["committed_bytes"] and fullest(status) <= 1.15, timeout=600)
        figures["refill_seconds"] = round(time.monotonic() - began, 1)
        figures["fullest_refilled"] = fullest(status)

        record = finish(programs)
        for longest in "longest_read_us", "longest_write_us":
            figures[longest] = max(second[longest] for second in record["seconds"].values())
        return figures | {key: record[key] for key in ("failed", "accesses", "wrong_reads")}


def calm(hosts=300, donors=40, size_mib=24, rate=200, seconds=10):
    """Each host makes single random accesses, half of them writes. Counts the verdicts on donors, and kills one."""
    donor_size = f"{4 * size_mib * hosts // donors + 64}M"
    with Cluster(hosts=hosts, donors=donors, cache="16M", donor_size=donor_size) as cluster, \
            contextlib.ExitStack() as stack:
        programs = [stack.enter_context(Program(cluster.socket(host), {"limit": "4M"}, "random", size=f"{size_mib}M",
                                                writes=0.5, batch=1, rate=rate)) for host in range(hosts)]
        await_warm(programs)
        time.sleep(seconds)
        figures = {"verdicts": Counter(re.findall(r"donor\d+ is (late|silent|down|deaf|far slower)",
                                                  "".join(cluster.logs().values())))}
        for command in ["status"], ["metrics", "--once"]:
            began = time.monotonic()
            cluster.cli(*command)
            figures[command[0] + "_seconds"] = round(time.monotonic() - began, 2)
        figures["pulled_mib"] = sum(donor["counters"]["pages_pulled"] for donor in cluster.status()["donors"]) // 256
        figures |= kill_and_repair(cluster)
        record = finish(programs)
        return figures | {key: record[key] for key in ("failed", "accesses", "wrong_reads")}


def light(hosts=300, donors=40, rate=200, seconds=10):
    """The cores that a lightly used fleet takes. Each host makes single random accesses, half of them writes."""
    with Cluster(hosts=hosts, donors=donors, cache="16M", donor_size="1G") as cluster, contextlib.ExitStack() as stack:
        programs = [stack.enter_context(Program(cluster.socket(host), {"limit": "4M"}, "random", size="16M", writes=0.5,
                                                batch=1, rate=rate)) for host in range(hosts)]
        began = time.monotonic()
        await_warm(programs)
        warm_seconds = round(time.monotonic() - began, 1)
        status = cluster.status()
        pids = [node["pid"] for node in status["hosts"] + status["donors"]]
        pids += [partition["pid"] for partition in cluster.partitions()]
        time.sleep(seconds)  # For rebalancing, and for programs that have fallen behind.
        began, before = time.time(), cpu_seconds(pids)
        threads = thread_rates(pids, seconds)
        ended, used = time.time(), cpu_seconds(pids) - before
        rates = [line["accesses"] / line["seconds"] for program in programs for line in program.lines()
                 if began + 1 <= line["ended"] <= ended]
        return {"warm_seconds": warm_seconds, "cores": round(used / (ended - began), 2),
                "rate_reached": round(statistics.mean(rates)), "threads": threads, "failed": finish(programs)["failed"]}


def saturated(hosts=12, donors=6, donor_mib=768, link="1Gbit"):
    """Links so slow that they, not the cores, are the limit, as in the model. Scans fill them; a donor dies."""
    size = f"{(donor_mib * donors // 2 // hosts - 32) // 2}M"
    with Cluster(hosts=hosts, donors=donors, cache="32M", donor_size=f"{2 * donor_mib}M", link=link) as cluster, \
            contextlib.ExitStack() as stack:
        def everywhere(*what, **options):
            return [stack.enter_context(Program(cluster.socket(host), *what, **options)) for host in range(hosts)]

        services = everywhere({"reserve": "8M", "limit": "8M"}, "graph", size="32M", rate=400, warm_up=4)
        await_warm(services)
        readers, writers = (everywhere({"limit": "8M"}, "scan", size=size, writes=writes) for writes in (0, 1))
        await_warm(readers + writers)
        time.sleep(10)
        killed = time.time()
        figures = kill_and_repair(cluster)
        figures["failed"] = finish(services + readers + writers)["failed"]

        def seconds(programs, start, end):
            return [line for program in programs for line in program.lines()
                    if killed + start + 1 <= line.get("ended", 0) <= killed + end]

        def donor_gbit(programs, *window):
            rates = [line["accesses"] / line["seconds"] for line in seconds(programs, *window)]
            return statistics.mean(rates) * len(programs) * 4096 * 8e-9 / donors

        for name, window in ("steady", (-5, 0)), ("repair", (3.5, figures["repair_seconds"] - 1)):
            p99s = [line["miss_p99_us"] for line in seconds(services, *window)]
            figures[name] = {"miss_p99_us": statistics.median(p99s),
                             "read_ahead_gbit": round(donor_gbit(readers + writers, *window), 2),
                             "write_back_gbit": round(2 * donor_gbit(writers, *window), 2)}
        return figures


def repair(hosts=4, donors=6, donor_mib=2048, link="25Gbit"):
    """How fast real donors pull, with programs at rest. The rate is that of the middle half of the repair."""
    with Cluster(hosts=hosts, donors=donors, cache="256M", donor_size=f"{2 * donor_mib}M", link=link) as cluster, \
            contextlib.ExitStack() as stack:
        scans = [stack.enter_context(Program(cluster.socket(host), {"limit": "32M"}, "scan", rate=1, warm_up=0,
                                             size=f"{donor_mib * donors // 4 // hosts}M"))
                 for host in range(hosts) for _ in range(2)]
        await_warm(scans)
        samples = []

        def repaired(status):
            pages = sum(donor["counters"]["pages_pulled"] for donor in status["donors"] if donor["state"] == "up")
            samples.append((time.monotonic(), pages))
            return status["single_copy_bytes"] == 0

        figures = kill_and_repair(cluster, repaired)
        (began, first), (ended, last) = (next(sample for sample in samples if sample[1] >= part * samples[-1][1])
                                         for part in (0.25, 0.75))
        return figures | {"donor_gbit": round((last - first) * 4096 * 8e-9 / (ended - began) / (donors - 1), 1),
                          "failed": finish(scans)["failed"]}


def throughput(hosts=4, donors=4, link="200Mbit", seconds=8):
    """One reading scan on each host, over links so slow that the cores are no limit."""
    with Cluster(hosts=hosts, donors=donors, cache="16M", link=link) as cluster, contextlib.ExitStack() as stack:
        scans = [stack.enter_context(Program(cluster.socket(host), {"limit": "4M"}, "scan", size="32M"))
                 for host in range(hosts)]
        await_warm(scans)

        def sample():
            return sum(partition["pages_read"] for partition in cluster.partitions()), time.monotonic()

        first, began = sample()
        time.sleep(seconds)
        last, ended = sample()
        return {"gbit": round((last - first) * 4096 * 8e-9 / (ended - began), 3), "failed": finish(scans)["failed"]}


class Spread:
    """spread.cpp, with `cache` bytes reserved."""

    def __init__(self, cluster, space, touched, cache):
        self.process = cluster.start([BUILD / "tests" / "spread", space, touched], reserve=cache, limit=cache)
        self.verbose = touched >= GiB

    def answer(self):
        line = self.process.stdout.readline()
        if self.verbose:
            print(time.strftime("%T"), line, end="", file=sys.stderr)
        return json.loads(line)

    def ask(self, command):
        print(command, file=self.process.stdin, flush=True)
        return self.answer()


def metadata_bytes(daemon, programs):
    """All the daemon's memory but its code, and the kernel's page tables for it and for the programs."""
    return (kernel_bytes(daemon, "RssAnon") + shared_bytes(daemon)
            + sum(kernel_bytes(pid, "VmPTE") for pid in [daemon] + [program.process.pid for program in programs]))


def host(processes=48, space_mib=120 << 10, cache_mib=8 << 10, scan_mib=16 << 10):
    """One host whose processes have all committed a large address space. The last has a large cache, and scans."""
    space, small = space_mib * MiB, min(512, scan_mib // 4) * MiB
    with Cluster(donors=4, cache=f"{cache_mib + 8 * processes + 512}M",
                 donor_size=f"{processes * space_mib + 1024}M", unbacked=True) as cluster:
        daemon, programs, figures = cluster.pid("host0"), [], {}

        def start(name, *sizes):
            programs.append(Spread(cluster, *sizes))
            figures[name] = {"write": programs[-1].answer(), "read": programs[-1].ask("scan"),
                             "miss": programs[-1].ask("miss")}

        start("small_space_alone", small, small, small // 8)
        programs.pop().process.communicate()
        start("large_space_alone", space, small, small // 8)
        idlers = [Spread(cluster, space, 16 * MiB, 4 * MiB) for _ in range(processes - 2)]
        for idler in idlers:
            idler.answer()
        figures["large_space_crowded"] = {"miss": programs[0].ask("miss")}

        before = metadata_bytes(daemon, programs + idlers)
        start("large_cache_crowded", space, scan_mib * MiB, cache_mib * MiB)
        metadata = metadata_bytes(daemon, programs + idlers)
        for idler in idlers:
            idler.ask("scan")
        committed = cluster.report_of("host0")["committed_bytes"]
        return figures | {"committed_gib": round(committed / GiB, 1), "metadata_mib": round(metadata / MiB),
                          "metadata_percent_of_committed": round(100 * metadata / committed, 4),
                          "scan_metadata_percent_of_written": round(100 * (metadata - before) / scan_mib / MiB, 3)}


def metadata(small_mib=2 << 10, large_mib=8 << 10):
    """What each further byte costs in memory that is all written, and what each further byte of cache costs."""
    def measure(mib, cache_mib):
        with Cluster(donors=4, cache=f"{2 * cache_mib}M", donor_size=f"{mib + 256}M") as cluster:
            program = Spread(cluster, mib * MiB, mib * MiB, cache_mib * MiB)
            program.answer()
            program.ask("scan")
            program.ask("miss")
            return metadata_bytes(cluster.pid("host0"), [program]) / MiB

    few, many = small_mib // 8, large_mib // 2
    small, large, cached = measure(small_mib, few), measure(large_mib, few), measure(large_mib, many)
    return {"small_mib": round(small, 1),
            "percent_of_memory": round(100 * (large - small) / (large_mib - small_mib), 3),
            "percent_of_cache": round(100 * (cached - large) / (many - few), 3)}


def run_scenario(description, *scenarios):
    """The one that the command line names, with its parameters as options."""
    parser = argparse.ArgumentParser(description=description)
    commands = parser.add_subparsers(required=True)
    for scenario in scenarios:
        command = commands.add_parser(scenario.__name__, description=scenario.__doc__)
        command.set_defaults(scenario=scenario)
        for name, default in zip(scenario.__code__.co_varnames, scenario.__defaults__):
            command.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=str(default))
    options = vars(parser.parse_args())
    figures = options.pop("scenario")(**options)
    print(json.dumps(figures))
    return bool(figures.get("failed"))


if __name__ == "__main__":
    raise SystemExit(run_scenario(__doc__, fleet, calm, light, saturated, repair, throughput, host, metadata))
