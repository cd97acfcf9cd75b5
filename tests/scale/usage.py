"""What processes, and the machine, use. All from /proc."""

import contextlib
import os
import re
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")


def cpu_seconds(pids):
    return sum(int(field) for pid in pids
               for field in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]) / TICKS


def machine_cpu_seconds():
    user, nice, system, _idle, _waiting, interrupts, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupts + soft) / TICKS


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
