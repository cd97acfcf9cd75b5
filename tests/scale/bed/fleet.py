"""Hosts full of programs, on donors whose links charge for each packet."""

import json
import os
import subprocess
import time

import numpy as np

from limits import Link
from local_cluster import BUILD, ROOT, wait_until
from tunnelled import TunnelledRig

# An earlier release has no tools of the bed.
TOOLS = next((build for build in (BUILD, ROOT / "build") if (build / "tests/bed_program").exists()), BUILD) / "tests"
SEAT = np.dtype([(name, "i8") for name in "gap filled visits wrong waited longest waits_since".split()]
                + [("misses", "i8", 320)])
QUICK = {"mbit": 100_000, "packet_us": 0}


class Fleet(TunnelledRig):
    def up(self, terms):
        """Starts the nodes. Their links are as quick as the machine, until `slow_links`."""
        self.terms = terms
        self.link = Link(terms.mbit, terms.packet_us, terms.mtu)
        self.speeds = {}  # Of each node's link, where that of a donor is usually 1.
        self.load = 0
        racks = [f"rack{index % terms.racks}" for index in range(terms.donors)]
        self.last_rack = [f"donor{index}" for index, rack in enumerate(racks) if rack == racks[-1]]
        super().up(QUICK["mbit"], QUICK["mbit"], terms.queue_kib, terms.round_trip_us // 4, mtu=terms.mtu,
                   hosts=terms.hosts, donors=terms.donors, domains=racks, donor_mib=16384, unbacked=True,
                   cache=f"{16 + 2 * (terms.services + 2 * terms.pairs) * terms.cache_mib}M")
        self._stop_sampling()  # A status makes hosts call their donors.
        os.sched_setscheduler(self.tunnel.pid, os.SCHED_FIFO, os.sched_param(1))

    def tunnel_command(self, device, seed):
        return [TOOLS / "faults/tunnel", device, seed, "bed"]

    def start_node(self, name, empty=False):
        self.configure(name, polling_cores=0)  # The nodes outnumber the cores.
        super().start_node(name, empty)

    def report(self):
        print("report", file=self.tunnel.stdin, flush=True)
        return json.loads(self.tunnel.stdout.readline())

    # Links.

    def set_speed(self, node, speed=1, **path):
        self.speeds[node] = speed
        link = self.link.times(speed)
        self.shape(node, link.mbit, packet_us=link.packet_us, **path)

    def slow_hosts(self, **path):
        for host in self.hosts:
            self.set_speed(host, self.terms.offer * len(self.donors) / len(self.hosts), **path)

    def slow_links(self, **path):
        self.slow_hosts(**path)
        for donor in self.donors:
            self.set_speed(donor, **path)

    def live_donors(self):
        return [donor for donor in self.donors if donor in self.alive()]

    def links(self):
        """What the live donors' links add up to."""
        return sum(self.speeds[donor] for donor in self.live_donors())

    # Programs.

    def start_programs(self):
        """They rest, with nothing written yet."""
        terms = self.terms
        kinds = ["service"] * terms.services + ["scan", "writer"] * terms.pairs
        self.kinds = np.repeat(kinds, terms.hosts)
        self.board = np.memmap(self.memory / "board", SEAT, "w+", shape=len(self.kinds))
        cache = f"{terms.cache_mib}M"
        self.programs = [
            self.spawn([*self.prefix(seat % terms.hosts, name=f"{kind}{seat}", limit=cache, wait="sleep",
                                     attach="at-once", reserve=cache if kind == "service" else None),
                        TOOLS / "bed_program", self.board.filename, seat, kind, terms.mib * 256],
                       stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
            for seat, kind in enumerate(self.kinds)]
        wait_until(lambda: sum(len(host.get("partitions", [])) for host in self.status()["hosts"]) == len(self.kinds),
                   120, what="the programs to attach")

    def fill(self, at_once, seats=None):
        """Lets so many of the first seats' programs fill their memory, and rests the others. Returns how many have."""
        self.check_programs()
        gaps = np.zeros(len(self.kinds))
        gaps[np.flatnonzero(self.board["filled"][:seats] == 0)[:at_once]] = 1
        self.board["gap"] = gaps
        return self.board["filled"].sum()

    def fill_gently(self):
        wait_until(lambda: self.fill(2 * len(self.hosts)) == len(self.kinds), 180, what="the programs to fill")
        self.await_health()

        def pulled():
            return self.report()["sent"].get("between", {}).get("pulls")

        def copies_rest():
            before = pulled()
            time.sleep(1)
            return pulled() == before
        wait_until(copies_rest, 60)

    def misses_offered(self):
        return self.terms.services_share * len(self.donors) / self.link.exchange(1)[0]

    def offer(self, load):
        """Has the programs ask for so many times what the donors' usual links pass, each way.

        The services' part is the same at every load. A program waits for its pages, so it cannot press harder by its
        pace alone. Hence a quarter of the jobs work up to a load of 2, and all of them at 8.
        """
        self.load = load
        stored, fetched = self.link.bulk_rates(load * len(self.donors), self.misses_offered())
        missing = 1 - self.terms.cache_mib / self.terms.mib
        gaps = np.zeros(len(self.kinds))
        for kind, rate in (("service", self.misses_offered() / missing), ("writer", stored / 2),
                           ("scan", fetched - stored / 2)):
            seats = np.flatnonzero(self.kinds == kind)
            if kind != "service":
                seats = seats[:max(1, round(len(seats) * max(load, 2) / 8))]
            gaps[seats] = 1e9 * len(seats) / rate
        self.board["gap"] = gaps

    def check_programs(self):
        assert not self.board["wrong"].any(), "a program read a wrong value"
        ended = [program.returncode for program in self.programs if program.poll() is not None]
        assert not ended, f"programs ended, with {ended}"
