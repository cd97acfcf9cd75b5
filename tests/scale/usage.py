"""What processes, and the machine, use. All from /proc."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")


def cpu_seconds(pids):
    return sum(int(field) for pid in pids
               for field in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]) / TICKS


def thread_times(pids):
    """Seconds on a core, seconds in a queue for one, and turns on one, summed over the threads of each name."""
    sums = collections.defaultdict(lambda: (0, 0, 0))
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (thread / "comm").read_text().strip()
            running, queued, turns = map(int, (thread / "schedstat").read_text().split())
            sums[name] = tuple(map(sum, zip(sums[name], (running / 1e9, queued / 1e9, turns))))
    return sums


def thread_rates(pids, seconds):
    """The same for each of the coming seconds, without the threads that do next to nothing."""
    before, began = thread_times(pids), time.monotonic()
    time.sleep(seconds)
    after, seconds = thread_times(pids), time.monotonic() - began
    rates = {name: [round((late - early) / seconds, 3) for early, late in zip(before[name], after[name])]
             for name in after}
    return {name: {"cores": cores, "queued": queued, "turns": round(turns)}
            for name, (cores, queued, turns) in rates.items() if cores + queued > 0.002}


def machine_cpu_seconds():
    user, nice, system, _idle, _waiting, interrupts, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupts + soft) / TICKS


def stolen_seconds():
    """What the hypervisor has kept from this machine's processors."""
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS


def kernel_bytes(pid, field):
    if not (found := re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())):
        raise ProcessLookupError(f"process {pid} has no {field}, so it is ending")
    return 1024 * int(found[1])


def shared_bytes(pid):
    """Of the files that it maps to share, also where it has not touched them."""
    spans = re.findall(r"^(\S+) rw.s .* /", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE)
    files = [os.stat(f"/proc/{pid}/map_files/{span}") for span in spans]
    return 512 * sum({(file.st_dev, file.st_ino): file.st_blocks for file in files}.values())


def sockets(pid):
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(descriptor).startswith("socket:")
    return count
