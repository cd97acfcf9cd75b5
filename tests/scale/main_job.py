#!/usr/bin/python3
"""Plays one node's part in the main job, and prints what it measured as JSON, for main_job_table.py.

All nodes get the same --begin, and their clocks must agree. Each host fills 36 graph services and serves. It then runs
twelve scans to their end, is overloaded, recovers, and scans again while the donors with --dies stop for good. With
--earlier, the fleet starts with that build, and is upgraded during its only scans. One further node watches the fleet's
status. Hosts that share a machine should each have cores of their own. Arguments after the known ones go to the daemon,
or to the watcher's commands.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bare_links
from crowd import Program
from local_cluster import FARFENCE, MiB, children_of, farfence
from usage import core_seconds, thread_times

# Each phase's seconds. A host that is still in the one before starts late, or leaves it out.
MAIN = {"links": 14, "join": 18, "fill": 70, "calm": 25, "scans": 60, "overload": 30, "recovery": 50, "death": 80,
        "check": 35}
UPGRADE = {"join": 15, "fill": 55, "calm": 5, "upgrade": 75, "recovery": 12, "check": 33}
FAULT_AFTER = 10  # Seconds into the phase of the death or the upgrade.
SERVICES = [(4, 16, 200), (32, 8, 10)]  # How many, their MiB, and their queries a second.
SCANS, REWRITERS, SCAN_MIB = 12, 3, 12
UNPACED_SERVICES = 4  # In the overload, they take the place of as many scans.
LOOPS_A_CORE = 2
EVICTORS = "farfence-evict", "farfence-assist"  # Threads of ours in a program.
# The least that a host can move. A scan writes its memory, and passes over it twice with a quarter cached.
SERVICES_MIB = 0.75 * sum(count * mib for count, mib, _ in SERVICES)
SCANS_BYTES = {"sent": 2 * (SCANS + REWRITERS) * 0.75 * SCAN_MIB * MiB, "received": 2 * SCANS * 0.75 * SCAN_MIB * MiB}
LEAST_BYTES = {"fill": {"sent": 2 * SERVICES_MIB * MiB}, **dict.fromkeys(["scans", "death", "upgrade"], SCANS_BYTES),
               "check": {"received": SERVICES_MIB * MiB}}
FIGURES = ["ended", "accesses", "misses", "access_p99_us", "miss_p99_us", "query_p99_us", "longest_read_us",
           "longest_write_us"]


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def has_printed(program):
    return Path(program.output.name).stat().st_size > 0


class Meter(threading.Thread):
    """Samples the running totals of this node's cores, and the time that each kind of process ran or waited for one."""

    def __init__(self):
        super().__init__(daemon=True)
        self.kinds, self.threads, self.samples = {}, {}, []
        self.start()

    def sample(self):
        for pid, kind in self.kinds.copy().items():
            try:
                supervised = children_of(pid) if kind == "daemon" else []
                for (tid, name), times in thread_times([pid, *supervised]).items():
                    self.threads[pid, tid] = "evictors" if name in EVICTORS else kind, times
            except (FileNotFoundError, ProcessLookupError):
                del self.kinds[pid]  # Before another thread gets its number.
        totals = collections.Counter(core_seconds(os.sched_getaffinity(0)))
        for kind, (running, queued, _) in self.threads.values():
            totals.update({kind: running, f"{kind}_queued": queued})
        return {"time": time.time(), **{name: round(total, 3) for name, total in totals.items()}}

    def run(self):
        while True:
            self.samples.append(self.sample())
            time.sleep(2)


class Node:
    def __init__(self, args, words):
        self.args, self.words, self.meter = args, words, Meter()
        lengths = UPGRADE if args.earlier else MAIN
        moments = itertools.accumulate((args.scale * length for length in lengths.values()), initial=args.begin)
        self.phases = dict(zip(lengths, itertools.pairwise(moments)))
        self.end = self.phases["check"][1]
        self.command = args.earlier / "bin" / "farfence" if args.earlier else FARFENCE
        self.log, self.daemon, self.programs, self.ending = tempfile.TemporaryFile(), None, [], set()

    def start_daemon(self):
        self.daemon = subprocess.Popen([self.command, self.args.role, "--listen", self.args.listen, *self.words],
                                       stdout=self.log, stderr=self.log)
        self.meter.kinds[self.daemon.pid] = "daemon"

    def upgrade_daemon(self, began):
        start, end = self.phases["upgrade"]
        sleep_until(max(began + FAULT_AFTER, start + FAULT_AFTER + self.args.turn * (end - start - FAULT_AFTER)))
        self.daemon.terminate()
        self.daemon.wait()
        self.command = FARFENCE
        self.start_daemon()

    def hog_cores(self, until):
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"])
                 for _ in range(LOOPS_A_CORE * len(os.sched_getaffinity(0)))]
        self.meter.kinds |= {loop.pid: "loops" for loop in loops}
        sleep_until(until)
        for loop in loops:
            loop.kill()
            loop.wait()

    def donor(self):
        bare_links.serve(self.args.listen)
        for phase, (start, end) in self.phases.items():
            sleep_until(start)
            if phase == "join":
                self.start_daemon()
            elif phase == "overload" and self.args.starves:
                self.hog_cores(end)
            elif phase == "death" and self.args.dies:
                sleep_until(start + FAULT_AFTER)
                self.daemon.send_signal(signal.SIGSTOP)  # As silent as a dead machine. A killed one's kernel answers.
            elif phase == "upgrade":
                self.upgrade_daemon(start)
        sleep_until(self.end)
        return {"dies": self.args.dies, "starves": self.args.starves}

    def every(self, seconds, look):
        sleep_until(self.phases["join"][0])
        looks = []
        while (began := time.time()) < self.end - seconds:
            with contextlib.suppress(subprocess.TimeoutExpired):
                looks.append({"time": began, **look(), "took": time.time() - began})
            sleep_until(began + seconds)
        return looks

    def ask(self, *words):
        return farfence(*words, *self.words, check=False, timeout=20)

    def poll(self):
        status = json.loads(self.ask("status", "--json").stdout or "{}")
        keys = ("single_copy_bytes", "repaired_bytes_total", "service_wait_seconds", "saturated_seconds",
                "link_bytes_per_second")
        hosts = {host["name"]: {key: host[key] for key in keys}
                 | {"donors_up": sum(donor["state"] == "up" for donor in host["donors"])}
                 | {key: sum(each[key] for each in host["partitions"] + host["ended"])
                    for key in ("pages_read", "pages_written")}
                 for host in status.get("hosts", []) if host["state"] != "down"}
        return {"hosts": hosts, "problems": [(each["code"], each["what"][:300]) for each in status.get("problems", [])],
                "donors": {donor["name"]: {"committed_bytes": donor["committed_bytes"], **donor["counters"]}
                           for donor in status.get("donors", []) if donor["state"] != "down"}}

    def watch(self):
        def answer(*words):
            result = self.ask(*words)
            return {"status": result.returncode, "said": (result.stdout + result.stderr)[:400]}

        with ThreadPoolExecutor() as pool:
            looks = {"polls": pool.submit(self.every, 3, self.poll),
                     "status": pool.submit(self.every, 7, lambda: answer("status")),
                     "ok-to-stop": pool.submit(self.every, 7, lambda: answer("ok-to-stop", self.args.donors[-1]))}
        return {name: look.result() for name, look in looks.items()}

    def start_service(self, mib, rate):
        return self.start("services", dict.fromkeys(["reserve", "limit"], f"{mib // 4}M"), "graph", mib, rate=rate)

    def start_scan(self, rewrites):
        return self.start("scans", {"limit": f"{SCAN_MIB // 4}M"}, "scan", SCAN_MIB, rate=0, rewrite=rewrites)

    def start(self, kind, terms, workload, mib, **options):
        program = Program(self.args.socket, terms, workload, command=self.command, size=f"{mib}M", warm_up=1,
                          seed=random.getrandbits(32), **options)
        self.meter.kinds[program.process.pid] = kind
        self.programs.append(program)
        return program

    def await_all(self, programs, is_done):
        """When the last was done or had ended, or None. The check begins on time, whatever is unfinished."""
        deadline = min(moment for moment in (*self.phases["check"], math.inf) if moment > time.time())
        while time.time() < min(deadline, self.end):
            if not (programs := [each for each in programs if each.process.poll() is None and not is_done(each)]):
                return time.time()
            time.sleep(0.2)
        return None

    def finish(self, programs):
        """Each is told to end once it is warm, and then reads all its memory back."""
        def end_when_warm(program):
            if has_printed(program) and program not in self.ending:
                self.ending.add(program)
                program.process.terminate()

        return self.await_all(programs, end_when_warm)

    def scan(self):
        return self.finish([self.start_scan(index < REWRITERS) for index in range(SCANS)])

    def overload(self, until):
        programs = [self.start_service(SCAN_MIB, rate=0) if index < UNPACED_SERVICES else self.start_scan(True)
                    for index in range(SCANS)]
        self.hog_cores(until)
        return self.finish(programs)

    def host(self):
        links, services, spans = None, [], {}
        for phase, (start, end) in self.phases.items():
            sleep_until(start)
            if (began := time.time()) >= end:
                continue
            if phase == "links":
                links = bare_links.measure(self.args.donors, start, 0.3 * (end - start))
            elif phase == "join":
                self.start_daemon()
            elif phase == "fill":
                services = [self.start_service(mib, rate * self.args.pace)
                            for count, mib, rate in SERVICES for _ in range(count)]
                spans[phase] = began, self.await_all(services, has_printed)
            elif phase in ("scans", "death"):
                spans[phase] = began, self.scan()
            elif phase == "overload":
                spans[phase] = began, self.overload(end)
            elif phase == "upgrade":
                threading.Thread(target=self.upgrade_daemon, args=[began], daemon=True).start()
                spans[phase] = began, self.scan()
            elif phase == "check":
                spans[phase] = began, self.finish(self.programs)
        sleep_until(self.end)
        lines = [program.lines() for program in self.programs]
        totals = [line for each in lines for line in each if "ended" not in line]
        busy, longest = lines[:SERVICES[0][0]], collections.Counter()
        for line in (line for each in lines[:len(services)] for line in each if "ended" in line):
            longest |= {int(line["ended"]): max(line["longest_read_us"], line["longest_write_us"])}
        return {"links": links, "spans": spans, "statuses": [program.process.poll() for program in self.programs],
                **{total: sum(line[total] for line in totals) for total in ("accesses", "wrong_reads")},
                "miss_p50_us": [line["miss_p50_us"] for each in busy for line in each if "ended" not in line],
                "seconds": [[line[figure] for figure in FIGURES] for each in busy for line in each if "ended" in line],
                "longest_us": longest}

    def play(self):
        try:
            outcome = getattr(self, self.args.role)()
        finally:
            for process in filter(None, [*(program.process for program in self.programs), self.daemon]):
                process.kill()
        log = os.pread(self.log.fileno(), 64 * MiB, 0).decode()  # A dying daemon may still use the file's position.
        return {"role": self.args.role, "phases": self.phases, "cores": len(os.sched_getaffinity(0)),
                "samples": self.meter.samples, "log": log.splitlines(), **outcome}


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("role", choices=["host", "donor", "watch"])
    parser.add_argument("--begin", type=float, required=True, help="as `date +%%s`")
    parser.add_argument("--listen", help="the daemon's address")
    parser.add_argument("--socket", default="/run/farfence/host.sock", help="the host daemon's")
    parser.add_argument("--donors", nargs="+", help="for the links, and the last for `ok-to-stop`")
    parser.add_argument("--dies", action="store_true")
    parser.add_argument("--starves", action="store_true", help="this donor is short of cores in the overload too")
    parser.add_argument("--earlier", type=Path, help="the build to upgrade from")
    parser.add_argument("--turn", type=float, default=0, help="when this node is upgraded, from 0 to 1")
    parser.add_argument("--pace", type=float, default=1, help="1 is 1,120 queries a second on each host")
    parser.add_argument("--scale", type=float, default=1, help="stretches the phases")
    args, words = parser.parse_known_args()
    os.environ["TZ"] = "UTC"  # For the daemon's log.
    print(json.dumps(Node(args, words + ["--socket", args.socket] * (args.role == "host")).play()))


if __name__ == "__main__":
    main()
