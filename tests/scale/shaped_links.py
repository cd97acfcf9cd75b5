#!/usr/bin/python3
"""Checks the link scheduler on links that the kernel shapes, with nothing injected. Needs root. Prints JSON lines.

Each node has a network namespace, and a veth pair to a bridge. Both ends of the pair have MTU 1500 and a tbf queue.
"""

import argparse
import ctypes
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from crowd import Program, await_warm  # noqa: E402
from local_cluster import Cluster, FARFENCE, execute, farfence, flags, make_keys, wait_until  # noqa: E402

CLONE_NEWNET = 0x40000000
MARK = "0x50"  # DSCP 20.


class ShapedFleet(Cluster):
    """Moves this process to a new network namespace, which is the switch."""

    def __init__(self, **options):
        self.memory = Path(tempfile.mkdtemp(prefix="farfence-shaped-", dir="/dev/shm"))
        self.inside = {}
        super().__init__(**options)

    def up(self, hosts, donors, rate, queue, ceiling, burst="64k"):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a network namespace needs root"
        self.rate, self.queue, self.burst, self.daemons = rate, queue, burst, {}
        self.donors = [f"donor{index}" for index in range(donors)]
        self.hosts = [f"host{index}" for index in range(hosts)]
        self.ip = {node: f"10.0.0.{index + 1}" for index, node in enumerate(self.donors + self.hosts)}
        execute("ip link add switch up type bridge".split())
        make_keys(self.dir)
        for node in self.ip:
            self.plug_in(node)
            self.shape(node, rate)
            self.start_node(node, ceiling)
        wait_until(lambda: all(self.socket(host).exists() for host in range(hosts))
                   and self.cli("status", check=False).returncode == 0, what="a healthy fleet")

    def close(self):
        super().close()
        shutil.rmtree(self.memory)

    def plug_in(self, node):
        holder = self.spawn(["unshare", "--net", "sh", "-c", "echo; exec cat"])
        holder.stdout.readline()
        inside = self.inside[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        execute(f"ip link add {node} up master switch type veth peer eth0 netns {holder.pid}".split())
        for command in f"ip address add {self.ip[node]}/24 dev eth0", "ip link set eth0 up", "ip link set lo up":
            execute(inside + command.split())

    def shaper(self, rate):
        return f"tbf rate {rate} burst {self.burst} limit {self.queue}"

    def shape(self, node, rate):
        for inside, device in ([], node), (self.inside[node], "eth0"):
            execute(inside + f"tc qdisc replace dev {device} root {self.shaper(rate)}".split())

    def obey_marks(self, cards=True, switch=True):
        """Lets marked packets pass the others in those shapers' queues."""
        for node in self.ip:
            for inside, device in [([], node)] * switch + [(self.inside[node], "eth0")] * cards:
                for command in (f"qdisc del dev {device} root",
                                f"qdisc add dev {device} root handle 1: {self.shaper(self.rate)}",
                                f"qdisc add dev {device} parent 1:1 handle 2: htb default 2",
                                *(f"class add dev {device} parent 2: classid 2:{rank} htb rate 100gbit burst 16m "
                                  f"cburst 16m quantum 9000 prio {rank}" for rank in (1, 2)),
                                f"filter add dev {device} parent 2: u32 match ip dsfield {MARK} 0xfc flowid 2:1"):
                    execute(inside + ["tc", *command.split()])

    def lose(self, percent):
        """Of what each node receives. The packets of one send are lost together."""
        for inside in self.inside.values():
            execute(inside + ["nft", "table ip loss { chain input { type filter hook input priority 0;",
                              f"iif eth0 numgen random mod 100 < {percent} drop; }}; }}"])

    def start_node(self, node, link):
        if node in self.donors:
            role, own = "donor", flags(size="2G", store=self.memory / node, failure_domain=node,
                                       identity_dir=self.dir / f"{node}.identity")
        else:
            role, own = "host", flags(cache="128M", socket=self.socket(self.hosts.index(node)),
                                      state_dir=self.memory / node, identity_dir=self.dir / node)
        words = flags(name=node, listen=f"{self.ip[node]}:7400", link=link)
        self.daemons[node] = self.spawn(self.command(node, role, *words, *own), stderr=subprocess.DEVNULL)

    def command(self, node, verb, *words):
        seeds = [f"{self.ip[donor]}:7400" for donor in self.donors]
        fleet = flags(config=os.devnull, key_file=self.dir / "key", seeds=seeds)
        return [*self.inside[node], FARFENCE, verb, *fleet, *words]

    def cli(self, command, *words, **how):
        if command != "down":  # The daemons are this process's children, and end with the rest.
            return execute(self.command("host0", command, *words), **how)

    def socket(self, host=0):
        return self.memory / "sockets" / f"host{host}.sock"

    def queues(self):
        """The shapers' counters, under names such as "to host0" and "from donor1"."""
        def shapers(inside):
            return [queue for queue in json.loads(execute(inside + "tc -s -j qdisc".split()).stdout)
                    if queue["kind"] == "tbf"]
        return {**{f"to {queue['dev']}": queue for queue in shapers([])},
                **{f"from {node}": shapers(inside)[0] for node, inside in self.inside.items()}}

    def report(self, name, before, **figures):
        drops = {queue: now["drops"] - before[queue]["drops"] for queue, now in self.queues().items()}
        dropped = {queue: count for queue, count in drops.items() if count}
        hosts = json.loads(self.cli("status", "--json").stdout)["hosts"]
        found = [round(host.get("link_bytes_per_second", 0) * 8e-9, 2) for host in hosts]
        figures |= {"found_gbit": found, "marks_work": [host["marks_work"] for host in hosts]}
        print(json.dumps({"case": name, **figures, "dropped_packets": dropped}), flush=True)

    def measure(self, name, *words):
        """Runs a benchmark on the first host."""
        before = self.queues()
        trial = json.loads(farfence("bench", *words, "--json", "--socket", self.socket()).stdout)["trials"][0]
        figures = {key: trial["workloads"][0][key] for key in ("query_p99_us", "miss_p99_us") if words[0] == "graph"}
        self.report(name, before, **figures, scan_gbit=round((trial["scan_gib_per_second"] or 0) * 8.59, 2))

    def start_scans(self, hosts, *words):
        """Starts a scan on each host listed, and returns them once all have begun to read."""
        scans = [self.spawn([FARFENCE, "run", "--socket", self.socket(host), "--", FARFENCE, "bench", "workload",
                             "scan", "--size=256M", "--duration=1h", "--timeline", *words]) for host in hosts]
        for scan in scans:
            assert scan.stdout.readline(), "a scan failed"
        return scans

    def measure_shares(self, name, seconds, service=None):
        """Reports each host's traffic, as the kernel counts it, and a service's latest second."""
        before, began = self.queues(), time.monotonic()
        time.sleep(seconds)
        after, took = self.queues(), time.monotonic() - began

        def gbit(queue):
            return round((after[queue]["bytes"] - before[queue]["bytes"]) * 8e-9 / took, 2)
        tail = {"query_p99_us": service.lines()[-1]["query_p99_us"]} if service else {}
        self.report(name, before, **tail, gbit_in=[gbit(f"to {host}") for host in self.hosts],
                    gbit_out=[gbit(f"from {host}") for host in self.hosts])


def stop(scans):
    for scan in scans:
        scan.terminate()
        assert scan.wait() == 0, "a scan failed"


def check_one_host(links, graph, seconds):
    with ShapedFleet(hosts=1, donors=3, **links) as fleet:
        fleet.measure("one scan", "scan", "--size=512M", f"--duration={seconds}s")
        fleet.measure("service alone", *graph)
        fleet.measure("service beside scans", *graph, "--scans=4")


def check_told(links, graph, seconds):
    """A service beside four scans, by turns on nodes that are told their links' rate and on nodes that find it."""
    for percent in 0, 1:
        for name, ceiling in ("told", links["rate"]), ("found", None):
            with ShapedFleet(hosts=1, donors=3, **links | {"ceiling": ceiling}) as fleet:
                fleet.lose(percent)
                fleet.measure(f"{name}, {percent}% lost", *graph, "--scans=4")


def check_classes(links, graph, seconds):
    """A service beside four scans, by turns where no queue obeys marks, only the nodes' own do, and all do."""
    for name, cards, switch in ("one queue", False, False), ("only cards obey", True, False), ("all obey", True, True):
        with ShapedFleet(hosts=1, donors=3, burst="8k", **links) as fleet:  # A message must not pass in one burst.
            fleet.obey_marks(cards, switch)
            fleet.measure(name, *graph, "--scans=4")


def check_loss(links, graph, seconds):
    with ShapedFleet(hosts=1, donors=3, **links) as fleet:
        for percent in 0, 1:
            fleet.lose(percent)
            for name, words in ("one scan", []), ("one rewriting scan", ["--rewrite"]):
                scans = fleet.start_scans([0], *words)
                fleet.measure_shares(f"{name}, {percent}% lost", seconds)
                stop(scans)


def check_changes(links, graph, seconds):
    """Beside a service and four scans, the host's link and then a donor's falls to 300 Mbit/s and comes back."""
    with ShapedFleet(hosts=1, donors=2, **links) as fleet, \
            Program(fleet.socket(), {"reserve": "32M", "limit": "32M"}, "graph", hints=True, rate=1000) as service:
        await_warm([service])
        scans = fleet.start_scans([0, 0]) + fleet.start_scans([0, 0], "--rewrite")

        def follow(name):
            for second in range(max(seconds, 6)):
                fleet.measure_shares(f"{name}, second {second}", 1, service)

        follow("before")
        for name, nodes in ("the host", fleet.hosts), ("one donor", fleet.donors[:1]):
            for rate in "300Mbit", links["rate"]:
                for node in nodes:
                    fleet.shape(node, rate)
                follow(f"{name} at {rate}")
        stop(scans)


def check_repair(links, graph, seconds):
    """Four hosts fill the links of three donors, and one donor dies."""
    with ShapedFleet(hosts=4, donors=3, **links) as fleet:
        scans = fleet.start_scans([0, 1, 2, 3], "--rewrite")
        fleet.measure_shares("before the death", seconds)

        def status():
            return json.loads(fleet.cli("status", "--json").stdout)

        held, before, began = status()["donors"][-1]["committed_bytes"], fleet.queues(), time.monotonic()
        fleet.daemons[fleet.donors[-1]].kill()
        wait_until(lambda: status()["single_copy_bytes"] == 0, timeout=600)
        fleet.report("repair", before, mib=held >> 20, seconds=round(time.monotonic() - began, 1))
        stop(scans)


def check_sharing(links, graph, seconds):
    """Four hosts want twice what their two donors can send."""
    with ShapedFleet(hosts=4, donors=2, **links) as fleet:
        for name, hosts, words in (("a scan on each host", [0, 1, 2, 3], []),
                                   ("three scans on the first host", [0, 0, 0, 1, 2, 3], []),
                                   ("a rewriting scan on each host", [0, 1, 2, 3], ["--rewrite"])):
            scans = fleet.start_scans(hosts, *words)
            fleet.measure_shares(name, seconds)
            stop(scans)
        scans = fleet.start_scans([1, 2, 3])
        fleet.measure("service beside other hosts' scans", *graph)
        stop(scans)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", default="5Gbit", help="of every link, each way (default: %(default)s)")
    parser.add_argument("--queue", default="1m", help="bytes that each end of a link can hold (default: %(default)s)")
    parser.add_argument("--seconds", type=int, default=3, help="of each case (default: %(default)s)")
    parser.add_argument("--link", help="a ceiling to give every node (default: none)")
    checks = {"one-host": check_one_host, "told": check_told, "sharing": check_sharing, "loss": check_loss,
              "changes": check_changes, "repair": check_repair, "classes": check_classes}
    parser.add_argument("--only", choices=checks)
    options = parser.parse_args()
    links = {"rate": options.rate, "queue": options.queue, "ceiling": options.link}
    graph = ["graph", "--hints", "--rate=2000", "--warm-up=8", "--scan-size=256M", f"--duration={options.seconds}s"]
    for name, check in checks.items():
        if options.only in (None, name):
            check(links, graph, options.seconds)


if __name__ == "__main__":
    main()
