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
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from local_cluster import FARFENCE, Cluster, execute, farfence, flags, wait_until  # noqa: E402

CLONE_NEWNET = 0x40000000
DONORS = ["donor0", "donor1", "donor2"]
NODES = DONORS + ["host0"]


def ip(node):
    return f"10.0.0.{NODES.index(node) + 1}"


class ShapedFleet(Cluster):
    """Moves this process to a new network namespace, which is the switch."""

    def __init__(self, **options):
        self.memory = Path(tempfile.mkdtemp(prefix="farfence-shaped-", dir="/dev/shm"))
        self.inside = {}
        super().__init__(**options)

    def up(self, rate, queue, believed_rate):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a network namespace needs root"
        execute("ip link add switch up type bridge".split())
        farfence("keygen", self.dir / "key")
        for node in NODES:
            self.plug_in(node, f"tbf rate {rate} burst 64k limit {queue}")
            self.start_node(node, believed_rate)
        wait_until(lambda: self.cli("status", check=False).returncode == 0, what="a healthy fleet")

    def close(self):
        super().close()
        shutil.rmtree(self.memory)

    def plug_in(self, node, shaper):
        holder = self.spawn(["unshare", "--net", "sh", "-c", "echo; exec cat"])
        holder.stdout.readline()
        inside = self.inside[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        execute(f"ip link add {node} up master switch type veth peer eth0 netns {holder.pid}".split())
        execute(f"tc qdisc add dev {node} root {shaper}".split())
        for command in (f"ip address add {ip(node)}/24 dev eth0", "ip link set eth0 up", "ip link set lo up",
                        f"tc qdisc add dev eth0 root {shaper}"):
            execute(inside + command.split())

    def start_node(self, node, link):
        if node in DONORS:
            role, own = "donor", flags(size="2G", store=self.memory / node, failure_domain=node)
        else:
            role, own = "host", flags(cache="128M", socket=self.socket(), state_dir=self.memory / node,
                                      identity_dir=self.dir / node)
        words = flags(name=node, listen=f"{ip(node)}:7400", link=link)
        self.spawn(self.command(node, role, *words, *own), stderr=subprocess.DEVNULL)

    def command(self, node, verb, *words):
        fleet = flags(config=os.devnull, key_file=self.dir / "key", seeds=[f"{ip(donor)}:7400" for donor in DONORS])
        return [*self.inside[node], FARFENCE, verb, *fleet, *words]

    def cli(self, command, *words, **how):
        if command != "down":  # The daemons are this process's children, and end with the rest.
            return execute(self.command("host0", command, *words), **how)

    def socket(self, host=0):
        return self.memory / "host.sock"

    def dropped_packets(self):
        return sum(queue["drops"] for inside in [[], *self.inside.values()]
                   for queue in json.loads(execute(inside + "tc -s -j qdisc".split()).stdout))

    def measure(self, name, *words):
        dropped = self.dropped_packets()
        trial = json.loads(farfence("bench", *words, "--json", "--socket", self.socket()).stdout)["trials"][0]
        figures = {key: trial["workloads"][0][key] for key in ("access_p99_us", "miss_p99_us") if words[0] == "graph"}
        print(json.dumps({"case": name, **figures, "scan_gbit": round((trial["scan_gib_per_second"] or 0) * 8.59, 2),
                          "dropped_packets": self.dropped_packets() - dropped}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", default="5Gbit", help="of every link, each way (default: %(default)s)")
    parser.add_argument("--queue", default="1m", help="bytes that each end of a link can hold (default: %(default)s)")
    parser.add_argument("--duration", default="3s", help="of each case (default: %(default)s)")
    options = parser.parse_args()
    graph = ["graph", "--hints", "--rate=2000", "--warm-up=8", "--scan-size=256M", "--duration", options.duration]

    with ShapedFleet(rate=options.rate, queue=options.queue, believed_rate=options.rate) as fleet:
        fleet.measure("one scan", "scan", "--size=1G", "--duration", options.duration)
        fleet.measure("service alone", *graph)
        fleet.measure("service beside scans", *graph, "--scans=2")
    with ShapedFleet(rate=options.rate, queue=options.queue, believed_rate="1000Gbit") as fleet:
        fleet.measure("service beside unpaced scans", *graph, "--scans=2")


if __name__ == "__main__":
    main()
