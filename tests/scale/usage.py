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
    """By each thread's id and name: seconds on a core, seconds in a queue for one, and turns on one."""
    times = {}
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            running, queued, turns = map(int, (thread / "schedstat").read_text().split())
            times[thread.name, (thread / "comm").read_text().strip()] = running / 1e9, queued / 1e9, turns
    return times


def thread_rates(pids, seconds):
    """The same for each of the coming seconds, by name. It leaves out threads that end, or do next to nothing."""
    began, before = time.monotonic(), thread_times(pids)
    time.sleep(seconds)
    seconds, after = time.monotonic() - began, thread_times(pids)
    rates = collections.defaultdict(collections.Counter)
    for (tid, name), times in after.items():
        for key, early, late in zip(("cores", "queued", "turns"), before.get((tid, name), (0, 0, 0)), times):
            rates[name][key] += (late - early) / seconds
    return {name: {key: round(rate, 3) for key, rate in sums.items()}
            for name, sums in rates.items() if sums["cores"] + sums["queued"] > 0.002}


def core_seconds(cores=("",)):
    """How long those cores, or else all, have been busy, in the kernel, and kept from the machine by its hypervisor."""
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, _idle, _waiting, interrupts, soft, stolen = (
        sum(int(rows[f"cpu{core}"][column]) for core in cores) / TICKS for column in range(8))
    kernel = system + interrupts + soft
    return {"busy": user + nice + kernel, "kernel": kernel, "stolen": stolen}


def machine_cpu_seconds():
    return core_seconds()["busy"]


def stolen_seconds():
    return core_seconds()["stolen"]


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
