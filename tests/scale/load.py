#!/usr/bin/python3
"""Fills one host with 48 programs until SIGINT or SIGTERM, then prints what they saw as JSON, for phases.py.

There are four busy graph services, 32 quiet ones, eight scans that rewrite what they read, and four recorders, whose
every access check.py judges. Some of each kind have three copies, or commit by touch, or both.
"""

import argparse
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("system", "faults")]
import history  # noqa: E402
from check import Verdict  # noqa: E402
from crowd import PATIENCE, Program  # noqa: E402
from local_cluster import MiB, wait_until  # noqa: E402
from record import Recorder  # noqa: E402

TERMS = {"plain": {}, "three": {"copies": 3}, "touch": {"commit": "touch"}, "both": {"copies": 3, "commit": "touch"}}
ROLES = {"plain": "rwa", "three": "wf", "touch": "wpf", "both": "wsa"}
MOSTLY_PLAIN = [*TERMS, *["plain"] * 4]
COUNTS = ["accesses", "misses"]
TIMES = ["access_p99_us", "query_p99_us", "longest_read_us", "longest_write_us"]


def start_programs(socket, pace):
    """A name is KIND-TERMS-NUMBER."""
    programs = {}

    def start(kind, choices, terms, workload, **options):
        for index, choice in enumerate(choices):
            name = f"{kind}-{choice}-{index}"
            programs[name] = Program(socket, {"name": name, **terms, **TERMS[choice]}, workload, **options)

    start("busy", TERMS, {"reserve": "8M", "limit": "8M"}, "graph", size="32M", rate=200 * pace, warm_up=4)
    start("quiet", MOSTLY_PLAIN * 4, {"reserve": "2M", "limit": "2M"}, "graph", size="8M", rate=10 * pace, warm_up=1)
    start("scan", MOSTLY_PLAIN, {"limit": "4M"}, "scan", size="16M", rewrite=True, rate=pace)
    return programs


def start_recorders(socket, folder):
    os.environ.setdefault("RECORDER_REST_MS", "1000")
    names = {f"recorder-{choice}-0": choice for choice in TERMS}
    return [Recorder(folder / name, socket, name, random.getrandbits(32), plain=True, roles=ROLES[choice], size=8 * MiB,
                     limit=2 * MiB, run_class="latency", **TERMS[choice]).do("work") for name, choice in names.items()]


def program_outcome(program):
    lines = program.lines()
    seconds = [line for line in lines if "ended" in line]
    return {"status": program.process.returncode, "lost": program.process.returncode == -signal.SIGBUS,
            "accesses": sum(line["accesses"] for line in seconds),
            "wrong_reads": sum(line.get("wrong_reads", 0) for line in lines)}, seconds


def recorder_outcome(recorder):
    verdict, events = Verdict(recorder.dir.parent), recorder.events()
    seconds = []
    for kind in history.Kind.read, history.Kind.write:
        chosen = history.only(events, kind)
        ended = (chosen["ended"] / 1e9 + time.time() - time.monotonic()).astype(int)
        took = (chosen["ended"] - chosen["began"]) / 1e3
        seconds += [{"ended": second, f"longest_{kind.name}_us": took[ended == second].max()}
                    for second in np.unique(ended)]
    return {"status": recorder.process.returncode, "broken": verdict.broken[:8], "wrong_reads": 0, **verdict.figures,
            "lost": recorder.process.returncode == -signal.SIGBUS or verdict.figures["bus_errors"] > 0,
            "accesses": verdict.figures["reads"] + verdict.figures["writes"]}, seconds


def timelines(outcomes):
    """Each busy service's seconds, and the worst of each other kind's. Programs that lost pages are kept apart."""
    lines = {}
    for name, (outcome, seconds) in outcomes.items():
        kind, terms, _ = name.split("-")
        line = lines.setdefault("lost" if outcome["lost"] else f"busy-{terms}" if kind == "busy" else kind, {})
        for second in seconds:
            merged = line.setdefault(int(second["ended"]), dict.fromkeys(COUNTS + TIMES, 0))
            merged |= {count: merged[count] + second.get(count, 0) for count in COUNTS}
            merged |= {figure: max(merged[figure], round(second.get(figure, 0))) for figure in TIMES}
    return lines


def end(programs, recorders, patience):
    """Each reads all its memory back first. One that has not ended in time is left to be looked at, with no status."""
    for program in programs:
        program.process.terminate()
    for recorder in recorders:
        recorder.process.stdin.close()
    deadline = time.monotonic() + patience
    while None in [each.process.poll() for each in (*programs, *recorders)] and time.monotonic() < deadline:
        time.sleep(0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a new directory, for the recorders' histories")
    parser.add_argument("--socket", help="the host daemon's")
    parser.add_argument("--pace", type=float, default=1, help="1 is 1,120 queries and 2 MiB of scans a second")
    parser.add_argument("--patience", type=float, default=120, help="seconds that the programs get to end")
    args = parser.parse_args()

    recorders = start_recorders(args.socket, args.record)
    programs = start_programs(args.socket, args.pace)
    endings = [signal.SIGINT, signal.SIGTERM]
    signal.pthread_sigmask(signal.SIG_BLOCK, endings)
    # One that has died is reported at the end, with the rest.
    wait_until(lambda: all(each.process.poll() is not None or each.is_warm() for each in programs.values()), PATIENCE)
    print("All are warm.", file=sys.stderr, flush=True)
    signal.sigwait(endings)
    end(programs.values(), recorders, args.patience)
    outcomes = {name: program_outcome(program) for name, program in programs.items()}
    outcomes |= {recorder.name: recorder_outcome(recorder) for recorder in recorders}
    print(json.dumps({"programs": {name: outcome for name, (outcome, _) in outcomes.items()},
                      "timelines": timelines(outcomes)}))


if __name__ == "__main__":
    main()
