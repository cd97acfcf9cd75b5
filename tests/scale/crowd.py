"""Programs that check every value they read, and time each second."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from local_cluster import FARFENCE, flags, wait_until  # noqa: E402

PATIENCE = 600


class Program:
    """`farfence bench workload KIND` under `farfence run`. It reads all its memory back before it ends."""

    def __init__(self, socket, terms, kind, command=FARFENCE, **options):
        self.output = tempfile.NamedTemporaryFile("w+")
        workload = flags(duration="24h", json=True, timeline=True, sleep=True, reread=True, **options)
        self.process = subprocess.Popen([command, "run", *flags(socket=socket, attach="at-once", **terms), "--",
                                         command, "bench", "workload", kind, *workload], stdout=self.output)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()
        self.output.close()

    def is_warm(self):
        assert self.process.poll() is None, f"{self.process.args} ended with status {self.process.returncode}"
        return Path(self.output.name).stat().st_size > 0

    def lines(self):
        return [json.loads(line) for line in Path(self.output.name).read_text().splitlines()]


def await_warm(programs):
    wait_until(lambda: all(program.is_warm() for program in programs), PATIENCE, "the programs to fill their memory")


def finish(programs):
    """Ends the programs. Returns the totals, and the worst of each second with the first program's p99."""
    for program in programs:
        program.process.terminate()
    statuses = [program.process.wait(PATIENCE) for program in programs]
    bad = [status for status in statuses if status != 0]
    record = {"processes": len(programs), "failed": len(bad), "bad_statuses": bad, "accesses": 0, "wrong_reads": 0,
              "seconds": {}}
    for program in programs:
        for line in program.lines():
            if "ended" not in line:
                record["accesses"] += line["accesses"]
                record["wrong_reads"] += line["wrong_reads"]
                continue
            second = record["seconds"].setdefault(int(line["ended"]), {})
            for figure in ["longest_read_us", "longest_write_us"] + ["access_p99_us"] * (program is programs[0]):
                second[figure] = max(second.get(figure, 0), line[figure])
    return record
