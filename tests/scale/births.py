#!/usr/bin/python3
"""Times a service's forks and program starts beside neighbours that make processes without pause. Prints JSON."""

import json
import random
import sys

from one_machine import run_scenario  # It puts local_cluster on the path.
from local_cluster import BUILD, Cluster, MiB
from usage import stolen_seconds

# Rewrites its hot pages, and after each random pause forks a child that checks some, or starts a program.
SERVICE = """
import json, mmap, os, random, sys, time
memory = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)
stamps = {}
def write(page):
    stamps[page] = memory[page << 12] = random.randrange(1, 256)
def fork():
    pages = random.sample(range(len(stamps)), 8)
    return os.fork() or os._exit(any(memory[page << 12] != stamps[page] for page in pages))
for page in range(len(memory) >> 12):
    write(page)
print(flush=True)
end = float(input()) + time.monotonic()
times = {"fork": [], "spawn": []}
while time.monotonic() < end:
    for name, start in ("fork", fork), ("spawn", lambda: os.posix_spawn("/bin/true", ["true"], os.environ)):
        for _ in range(20):
            write(int(len(stamps) * random.random() ** 8))
        time.sleep(random.uniform(0, 0.04))
        began = time.monotonic()
        child = start()
        returned = time.monotonic()
        assert os.waitpid(child, 0)[1] == 0
        times[name].append((returned if name == "fork" else time.monotonic()) - began)
print(json.dumps(times))
"""


def time_service(start_neighbours, seconds, native):
    """`fork` is timed until it returns to the parent, and a program until it has ended."""
    with Cluster(donors=3, cache="512M", donor_size="32G", unbacked=True) as cluster:
        start = (lambda argv, **options: cluster.spawn(argv)) if native else cluster.start
        service = start([sys.executable, "-c", SERVICE], reserve="32M")
        service.stdout.readline()
        neighbours = start_neighbours(start)
        assert all(neighbour.stdout.readline() == "ok\n" for neighbour in neighbours)
        stolen = stolen_seconds()
        times = json.loads(service.communicate(f"{seconds}\n")[0])
        figures = {"failed": sum(neighbour.poll() is not None for neighbour in neighbours),
                   "stolen_cores": round((stolen_seconds() - stolen) / seconds, 2)}
    for name, seen in times.items():
        ms = [round(1e3 * time, 1) for time in sorted(seen)]
        figures[name] = {"count": len(ms), "median_ms": ms[len(ms) // 2], "p99_ms": ms[len(ms) * 99 // 100],
                         "longest_ms": ms[-1]}
    return figures


def forkers(neighbours=8, mib=64, seconds=10, native=0):
    """Each neighbour writes a little, forks, and waits for its child."""
    program = [BUILD / "tests" / "faults" / "neighbour", "fork", mib * MiB]
    return time_service(lambda start: [start([*program, random.getrandbits(32)],
                                             attach="at-once") for _ in range(neighbours)],
                        seconds, native)


def shells(neighbours=24, runs=24, seconds=10, native=0):
    """Each shell starts one small program after another. They are spread over `runs`."""
    script = "echo ok;" + " while /bin/true; do :; done &" * (neighbours // runs) + " wait -n"
    return time_service(lambda start: [start(["bash", "-c", script], attach="at-once") for _ in range(runs)], seconds,
                        native)


if __name__ == "__main__":
    raise SystemExit(run_scenario(__doc__, forkers, shells))
