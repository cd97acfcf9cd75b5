"""A run's --compress keeps bytes off the network, and costs no page."""

import sys
from pathlib import Path

from runs import restart_host

# For each line of input, it changes or checks a table of 16 MiB, of which every eighth page is noise.
TABLE = """
import mmap, random, sys
def page(number, round):
    if number % 8 == 0:
        return random.Random(number + round).randbytes(4096)
    return b"%08d,%04d,pending,delivered\\n" % (number, round) * 128
table, round = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE), 0
for order in sys.stdin:
    table.seek(0)
    if order == "change\\n":
        round += 1
        print(all(table.write(page(number, round)) for number in range(4096)), flush=True)
    else:
        print(all(table.read(4096) == page(number, round) for number in range(4096)), flush=True)
"""


def start_table(rig):
    program = rig.start([sys.executable, "-c", TABLE], name="table", limit="8M", compress=True)

    def obey(order):
        print(order, file=program.stdin, flush=True)
        assert program.stdout.readline() == "True\n"

    obey("change")
    return obey


def bytes_sent():
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def test_pages_are_short_both_ways(rig):
    def pages_sent():
        donors = rig.status_of_all_donors()["donors"]
        return sum(donor["counters"]["pages_read"] + donor["counters"]["pages_written"] for donor in donors)

    obey = start_table(rig)
    for order in "change", "check":
        pages, sent = pages_sent(), bytes_sent()
        for _ in range(3):
            obey(order)
        assert bytes_sent() - sent < (pages_sent() - pages) * 4096 / 2
    assert "compressed" in rig.cli("explain", "table").stdout


def test_compressed_pages_outlast_restarts_and_repair(make_rig):
    rig = make_rig(donors=3)
    obey = start_table(rig)
    restart_host(rig)
    rig.restart(rig.donors[0])
    rig.await_health()
    obey("check")
    obey("change")
    rig.restart(rig.donors[1], empty=True)
    rig.await_health()
    obey("check")
    assert "compressed" in rig.cli("explain", "table").stdout
