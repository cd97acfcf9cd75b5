"""Programs wait while a crashed host daemon's core is written, so it must be small."""

import re
from pathlib import Path

from local_cluster import MiB


def dumped_bytes(pid):
    """At most. A dump has what is writable, holes too, unless it is marked to be left out."""
    mappings = re.findall(r"^Size: +(\d+) kB.*?^VmFlags:(.*?)$", Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    return sum(int(size) << 10 for size, flags in mappings if "wr" in flags.split() and "dd" not in flags.split())


def test_the_hosts_core_has_no_tables_or_pages_of_processes(cluster):
    def start(count):
        for _ in range(count):
            assert cluster.start(["sh", "-c", "echo; read line"], attach="at-once").stdout.readline() == "\n"
        return dumped_bytes(cluster.pid("host0"))

    before = start(1)
    assert start(16) - before < 16 * 32 * MiB  # Room for threads. The tables would take 850 MiB each.
