#!/usr/bin/python3
"""Many hosts on few donors, with slow and uneven links, through overload and faults. Needs root. Prints JSON lines.

Every access is recorded and judged, as in the fault tests.
"""

import argparse
import collections
import concurrent.futures
import ctypes
import json
import os
import re
import signal
import sys
import time
from pathlib import Path

import numpy as np

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("system", "faults")]
import history  # noqa: E402
from check import read_lines  # noqa: E402
from local_cluster import MiB, execute  # noqa: E402
from tunnelled import TunnelledRig  # noqa: E402

CLONE_NEWNET = 0x40000000
VERDICT = re.compile(r"donor\d+ is (silent|down|late|deaf|leaving requests|far slower)")


def fill(rig, programs, mib):
    """On each host: a service, a scan, a program that allocates and forks, and batch writers."""
    kinds = [{"name": "service", "roles": "w", "run_class": "latency"}, {"name": "scan", "roles": "s"},
             {"name": "forker", "roles": "af"}] + [{"name": "writer", "roles": "w"}] * (programs - 3)
    with concurrent.futures.ThreadPoolExecutor(len(rig.hosts) * len(kinds)) as pool:
        for started in [pool.submit(rig.recorder, host=host, plain=True, size=mib * MiB, limit=MiB, **terms)
                        for terms in kinds for host in range(len(rig.hosts))]:
            started.result()


def at_once(rig, act):
    with concurrent.futures.ThreadPoolExecutor(len(rig.recorders)) as pool:
        list(pool.map(act, rig.recorders))


def command_all(rig, command):
    at_once(rig, lambda recorder: recorder.do(command))


def steady(rig):
    time.sleep(5)


def overload(rig):
    """Every program reads all its memory at once, twice."""
    for command in "sweep", "sweep", "work":
        command_all(rig, command)


def slowed(rig):
    rig.shape("donor0", 20, queue_kib=256)
    time.sleep(10)
    rig.shape("donor0")
    time.sleep(6)
    rig.await_two_copies()


def firewalled(rig):
    execute(["nft", "table ip wall { chain input { type filter hook input priority 0;",
             f"ip daddr {rig.ip('donor1')} udp dport != 7400 drop; }}; }}"])
    time.sleep(5)
    execute("nft delete table ip wall".split())
    time.sleep(5)
    rig.await_two_copies()


def restarts(rig):
    for donor in set(rig.donors) & set(rig.alive()):
        rig.kill(donor, signal_number=signal.SIGTERM)
        time.sleep(0.5)
        rig.start_node(donor)
        time.sleep(2.5)
    rig.await_two_copies()


def destroyed(rig):
    rig.kill(rig.donors[-1])
    time.sleep(3)
    rig.await_two_copies()


def verdicts(rig):
    return collections.Counter(verdict for host in rig.hosts
                               for verdict in VERDICT.findall((rig.dir / f"{host}.log").read_text()))


def measure(rig, name, phase):
    before, began = verdicts(rig), time.monotonic()
    phase(rig)
    ended = time.monotonic()
    events = np.concatenate([recorder.events() for recorder in rig.recorders])
    events = events[events["ended"] >= began * 1e9]
    figures = {"phase": name, "seconds": round(ended - began, 1), "per_second": round(len(events) / (ended - began))}
    for kind in "read", "write", "allocate", "fork":
        chosen = history.only(events, history.Kind[kind])
        figures[f"longest_{kind}"] = round((chosen["ended"] - chosen["began"]).max(initial=0) / 1e9, 2)
    samples = [sample for sample in read_lines(rig.record / "status.jsonl") if sample["time"] >= began]
    figures["most_single_mib"] = max(((sample["single_copy_bytes"] or 0) >> 20 for sample in samples), default=None)
    print(json.dumps(figures | verdicts(rig) - before), flush=True)


def main():
    phases = {phase.__name__: phase for phase in (steady, overload, slowed, firewalled, restarts, destroyed)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--phases", nargs="*", choices=phases, default=list(phases))
    for name, default in {"hosts": 16, "donors": 4, "programs": 6, "mib": 4, "rest-ms": 500, "donor-mbit": 300,
                          "host-mbit": 1000, "queue-kib": 4096, "pause-us": 4000}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=" ")
    parser.add_argument("--link", help="a ceiling to give every node")
    options = vars(parser.parse_args())
    chosen, programs, mib = (options.pop(name) for name in ("phases", "programs", "mib"))
    os.environ["RECORDER_REST_MS"] = str(options.pop("rest_ms"))
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a network namespace needs root"
    execute("ip link set lo up".split())
    with TunnelledRig(donor_mib=4096, polling_cores=0, **options) as rig:
        os.sched_setscheduler(rig.tunnel.pid, os.SCHED_FIFO, os.sched_param(1))
        measure(rig, "fill", lambda rig: fill(rig, programs, mib))
        command_all(rig, "work")
        for name in chosen:
            measure(rig, name, phases[name])
        at_once(rig, lambda recorder: recorder.finish())
        rig.verify()


if __name__ == "__main__":
    main()
