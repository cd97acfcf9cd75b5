#!/usr/bin/python3
"""Plays one machine's part in the main job, and prints what it measured as JSON, for main_job_table.py.

All machines get the same --begin, and their clocks must agree. Each host fills 36 graph services, serves, and then runs
twelve scans to their end, twice. A donor with --dies stops for good early in the second round. One further machine
watches the fleet's status. Arguments after the known ones go to the daemon, or to `farfence status`.
"""

import argparse
import collections
import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import bare_links
from crowd import Program
from local_cluster import FARFENCE, MiB, children_of, farfence
from usage import machine_cpu_seconds, stolen_seconds, thread_times

# When each phase starts, in seconds. A host that is still in the one before starts late.
PHASES = {"links": 0, "join": 18, "fill": 33, "serve": 108, "scans": 123, "death": 198, "check": 288, "end": 318}
DEATH_AFTER = 10
OVERTIME = 45
SERVICES = [(4, 16, 200), (32, 8, 10)]  # How many, their MiB, and their queries a second.
SCANS, REWRITERS, SCAN_MIB = 12, 3, 12
# The least that a host can move. A scan writes its memory, and passes over it twice with a quarter cached.
SERVICES_MIB = 0.75 * sum(count * mib for count, mib, _ in SERVICES)
SCANS_BYTES = {"sent": 2 * (SCANS + REWRITERS) * 0.75 * SCAN_MIB * MiB, "received": 2 * SCANS * 0.75 * SCAN_MIB * MiB}
LEAST_BYTES = {"fill": {"sent": 2 * SERVICES_MIB * MiB}, "scans": SCANS_BYTES, "death": SCANS_BYTES,
               "check": {"received": SERVICES_MIB * MiB}}


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


class Meter(threading.Thread):
    """Samples the machine's running totals, and the time that each kind of process ran and waited for a core."""

    def __init__(self):
        super().__init__(daemon=True)
        self.kinds, self.threads, self.samples = {}, {}, []
        self.start()

    def sample(self):
        for pid, kind in self.kinds.copy().items():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                supervised = children_of(pid) if kind == "daemon" else []
                for (tid, name), times in thread_times([pid, *supervised]).items():
                    self.threads[tid] = "evictors" if name.startswith("farfence-evict") else kind, times
        totals = collections.Counter(busy=machine_cpu_seconds(), stolen=stolen_seconds())
        for kind, (running, queued, _) in self.threads.values():
            totals.update({kind: running, f"{kind}_queued": queued})
        return {"time": time.time(), **{name: round(total, 3) for name, total in totals.items()}}

    def run(self):
        while True:
            self.samples.append(self.sample())
            time.sleep(2)


class Machine:
    def __init__(self, args, words):
        self.args, self.words, self.meter = args, words, Meter()
        self.starts = {phase: args.begin + args.scale * start for phase, start in PHASES.items()}
        self.deadline = self.starts["end"] + OVERTIME

    @contextlib.contextmanager
    def daemon(self):
        sleep_until(self.starts["join"])
        with subprocess.Popen([FARFENCE, self.args.role, "--listen", self.args.listen, *self.words],
                              stdout=sys.stderr) as daemon:
            self.meter.kinds[daemon.pid] = "daemon"
            try:
                yield daemon
            finally:
                daemon.kill()

    def donor(self):
        bare_links.serve(self.args.listen)
        with self.daemon() as daemon:
            if self.args.dies:  # A stopped daemon is as silent as a dead machine, where a killed one's kernel answers.
                sleep_until(self.starts["death"] + DEATH_AFTER)
                daemon.send_signal(signal.SIGSTOP)
            sleep_until(self.starts["end"] + OVERTIME / 2)
        return {}

    def watch(self):
        sleep_until(self.starts["join"])
        keys = "single_copy_bytes", "repaired_bytes_total", "service_wait_seconds", "saturated_seconds"
        polls = []
        while (began := time.time()) < self.starts["end"]:
            status = json.loads(farfence("status", "--json", *self.words, check=False).stdout or "{}")
            hosts = {host["name"]: {key: host[key] for key in keys}
                     | {"donors_up": sum(donor["state"] == "up" for donor in host["donors"])}
                     | {key: sum(each[key] for each in host["partitions"]) for key in ("pages_read", "pages_written")}
                     for host in status.get("hosts", []) if host["state"] == "up"}
            polls.append({"time": began, "took": time.time() - began, "hosts": hosts,
                          "problems": collections.Counter(problem["code"] for problem in status.get("problems", []))})
            sleep_until(began + 2)
        return {"polls": polls}

    def start(self, kind, terms, workload, **options):
        program = Program(self.args.socket, terms, workload, **options)
        self.meter.kinds[program.process.pid] = kind
        return program

    def await_all(self, programs, is_done):
        """When each was done, or None."""
        done = dict.fromkeys(programs)
        while None in done.values() and time.time() < self.deadline:
            time.sleep(0.2)
            for program in programs:
                if not done[program] and (program.process.poll() is not None or is_done(program)):
                    done[program] = time.time()
        return list(done.values())

    def scan(self):
        def end_when_warm(program):
            if Path(program.output.name).stat().st_size > 0 and program not in ending:
                ending.add(program)
                program.process.terminate()

        ending = set()
        scans = [self.start("scans", {"limit": f"{SCAN_MIB // 4}M"}, "scan", size=f"{SCAN_MIB}M", warm_up=1, rate=0,
                            rewrite=index < REWRITERS) for index in range(SCANS)]
        return scans, self.await_all(scans, end_when_warm)

    def host(self):
        sleep_until(self.starts["links"])
        links, done = bare_links.measure(self.args.donors, self.starts["links"]), {}
        with self.daemon():
            sleep_until(self.starts["fill"])
            services = [self.start("services", dict.fromkeys(["reserve", "limit"], f"{mib // 4}M"), "graph",
                                   size=f"{mib}M", rate=rate, warm_up=1)
                        for count, mib, rate in SERVICES for _ in range(count)]
            done["fill"] = self.await_all(services, lambda program: Path(program.output.name).stat().st_size > 0)
            programs = list(services)
            for phase in "scans", "death":
                sleep_until(self.starts[phase])
                scans, done[phase] = self.scan()
                programs += scans
            sleep_until(self.starts["check"])
            for service in services:
                service.process.terminate()
            done["check"] = self.await_all(services, lambda _: False)
            sleep_until(self.starts["end"])
        lines = [line for program in programs for line in program.lines() if "ended" not in line]
        figures = "ended", "accesses", "misses", "access_p99_us", "miss_p99_us", "query_p99_us", "longest_read_us"
        return {"links": links, "done": done, "statuses": [program.process.poll() for program in programs],
                **{total: sum(line[total] for line in lines) for total in ("accesses", "wrong_reads")},
                "busy_services": lines[:SERVICES[0][0]],
                "seconds": [[line[figure] for figure in figures] for service in services[:SERVICES[0][0]]
                            for line in service.lines() if "ended" in line], "figures": figures}


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("role", choices=["host", "donor", "watch"])
    parser.add_argument("--begin", type=float, required=True, help="as `date +%%s`")
    parser.add_argument("--listen", help="the daemon's address")
    parser.add_argument("--socket", default="/run/farfence/host.sock", help="the host daemon's")
    parser.add_argument("--donors", nargs="+", help="a host measures its links to these addresses")
    parser.add_argument("--dies", action="store_true")
    parser.add_argument("--scale", type=float, default=1, help="stretches the phases' starts")
    args, words = parser.parse_known_args()
    machine = Machine(args, words + ["--socket", args.socket] * (args.role == "host"))
    outcome = getattr(machine, args.role)()
    print(json.dumps({"role": args.role, "starts": machine.starts, "dies": args.dies, "cores": os.cpu_count(),
                      "samples": machine.meter.samples, **outcome}))


if __name__ == "__main__":
    main()
