#!/usr/bin/python3
"""What keeping processes together gains and costs on real donors. Prints JSON; see docs/scale.md.

Run it as root under `unshare --net`. With `--scatter-up-to 99` it measures scattering instead.
"""

import itertools
import json
import random
import statistics
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("system", "faults")]
from local_cluster import execute  # noqa: E402
from one_machine import fullest, run_scenario  # noqa: E402
from rig import Rig  # noqa: E402
from runs import ask, next_line  # noqa: E402

PROGRAM = """
import mmap, os, sys, time
memory = mmap.mmap(-1, int(sys.argv[1]) << 20, flags=mmap.MAP_PRIVATE)
marks = bytes(1 + page % 251 for page in range(len(memory) // mmap.PAGESIZE))
memory[::mmap.PAGESIZE] = marks
print("ready", flush=True)
for line in sys.stdin:
    began = time.monotonic()
    if line == "fork\\n":
        os.waitpid(os.fork() or os._exit(0), 0)
    else:
        assert memory[::mmap.PAGESIZE] == marks
    print(round(time.monotonic() - began, 3), flush=True)
"""


def start(rig, mib, name="program", host=0, limit="2M"):
    program = rig.start([sys.executable, "-c", PROGRAM, mib], host=host, name=name, limit=limit)
    assert next_line(program) == "ready"
    return program


def deaths(donors=40, hosts=4, programs=48, mib=64, scatter_up_to=8):
    """Destroys a pair of donors that `at-risk` says would take some program, and sees which end."""
    with Rig(donors=donors, hosts=hosts, unbacked=True, scatter_up_to=scatter_up_to) as rig:
        running = {f"run{index}": start(rig, mib, f"run{index}", index % hosts) for index in range(programs)}
        status = rig.status_of_all_donors()
        sets = [process["donor_sets"] for host in status["hosts"] for process in host["partitions"]]
        pairs = list(itertools.combinations(rig.donors, 2))
        random.shuffle(pairs)
        for pair in pairs:
            answer = json.loads(rig.cli("at-risk", ",".join(pair), "--json", check=False).stdout)
            if named := sorted(process["name"] for process in answer["processes"]):
                break
        rig.restart(*pair, empty=True)
        answers = {name: ask(program, "scan") for name, program in running.items()}
        ended = {name: answer for name, answer in answers.items() if "ended" in answer}
        return {"hit_percent": round(100 * statistics.mean(sets) / len(pairs), 2), "fullest": fullest(status),
                "named": named, "ended": ended, "failed": sorted(ended) != named}


def costs(donors=40, donor_mib=640, mib=512, scatter_up_to=8):
    """Times a lone program's scans, and then forks for which two donors have no room."""
    with Rig(donors=donors, donor_mib=donor_mib, unbacked=True, cache="128M", scatter_up_to=scatter_up_to) as rig:
        rig._stop_sampling()
        program = start(rig, mib, limit="64M")
        return {"scan_mib_per_second": [round(mib / float(ask(program, "scan"))) for _ in range(5)],
                "fork_seconds": [ask(program, "fork") for _ in range(3)],
                "donor_sets": rig.partitions()[0]["donor_sets"]}


if __name__ == "__main__":
    execute(["ip", "link", "set", "lo", "up"])
    raise SystemExit(run_scenario(__doc__, deaths, costs))
