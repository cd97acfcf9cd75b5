#!/usr/bin/python3
"""What a third copy costs on real donors. Prints JSON; see docs/scale.md. Run it as root under `unshare --net`."""

import statistics
import sys
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("system", "faults")]
from local_cluster import execute, wait_until  # noqa: E402
from one_machine import run_scenario  # noqa: E402
from rig import Rig  # noqa: E402
from runs import ask, next_line  # noqa: E402

PROGRAM = """
import numpy, os, sys, time
dice = numpy.random.default_rng()
pages = dice.integers(1 << 62, size=(int(sys.argv[1]) << 8, 512))
marks, right = pages[:, 0], pages[:, 0].sum()
print("ready", flush=True)
for line in sys.stdin:
    chosen = dice.permutation(len(marks))[:len(marks) // 8]
    assert marks.sum() == right
    began = time.monotonic()
    match line.strip():
        case "scan":
            marks.sum()
        case "rewrite":
            marks += 1
            right += len(marks)
        case "scatter":
            numpy.add.at(marks, chosen, 1)
            right += len(chosen)
        case "fork":
            os.waitpid(os.fork() or os._exit(0), 0)
    print(time.monotonic() - began, flush=True)
"""


def repair_seconds(rig, deaths):
    """From the kill of the fullest donors until no page lacks a second copy, and until none lacks any.

    Each look takes about 1.5 s while a donor is dead, and the second figure needs one more.
    """
    def lacks(*keys):
        host = rig.node("host0")
        return any(host.get(key) for key in keys)

    donors = sorted(rig.status()["donors"], key=lambda donor: donor["committed_bytes"])
    rig.kill(*[donor["name"] for donor in donors[-deaths:]])
    began, seconds, keys = time.monotonic(), [], ["single_copy_bytes", "missing_third_bytes"]
    wait_until(lambda: lacks(*keys))
    for count in 1, 2:
        wait_until(lambda: not lacks(*keys[:count]), 600)
        seconds.append(round(time.monotonic() - began, 2))
    return seconds


def costs(copies=3, donors=6, mib=1024, turns=3):
    """Times a lone program with a sixteenth of its memory cached, which then loses all but one of its copies."""
    with Rig(donors=donors, donor_mib=3 * mib, cache=f"{mib // 8}M", polling_cores=2) as rig:
        rig._stop_sampling()
        program = rig.start([sys.executable, "-c", PROGRAM, mib], limit=f"{mib // 16}M",
                            copies=copies if copies != 2 else None)
        assert next_line(program) == "ready"

        def seconds(work):
            return statistics.median(float(ask(program, work)) for _ in range(turns))

        figures = {"scan_mib_per_second": round(mib / seconds("scan")),
                   "rewrite_mib_per_second": round(mib / seconds("rewrite")),
                   "scattered_writes_per_second": round(mib * 32 / seconds("scatter")),
                   "fork_ms": round(1000 * seconds("fork"), 1),
                   "repair_seconds": repair_seconds(rig, copies - 1)}
        return {**figures, "failed": "ended" in ask(program, "scan")}


if __name__ == "__main__":
    execute(["ip", "link", "set", "lo", "up"])
    raise SystemExit(run_scenario(__doc__, costs))
