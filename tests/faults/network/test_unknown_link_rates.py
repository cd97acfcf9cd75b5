"""Hosts that must find the rate of slow links for themselves."""

import sys

import pytest

from runs import next_line
from donors.test_ailing import set_mtu
from network.test_bad_paths import run

WRITER = """
import mmap
memory = mmap.mmap(-1, 12 << 20, flags=mmap.MAP_PRIVATE)
print("ready", flush=True)
input()
for page in range(0, len(memory), 4096):
    memory[page] = 1
print("written", flush=True)
input()
"""


def shape_links_to_donors(rig):
    """Each has 120 Mbit/s, and a queue of 100 ms."""
    run("tc qdisc add dev lo root handle 1: htb")
    for index, donor in enumerate(rig.donors, 1):
        run(f"tc class add dev lo parent 1: classid 1:{index} htb rate 120mbit quantum 9000",
            f"tc qdisc add dev lo parent 1:{index} bfifo limit 1500000",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {rig.ip(donor)} flowid 1:{index}")


def count_silences(rig):
    return sum(log.count("is silent") for log in rig.logs().values())


@pytest.mark.known_bug("cold-start-makes-single-copies", shows="no node failed", depends_on_timing=True)
def test_a_cold_start_on_slow_links_leaves_no_copy_out(own_network, make_rig):
    set_mtu(1500)
    rig = make_rig(donors=4, hosts=6, link=None, latency=None, polling_cores=0)
    writers = [rig.start([sys.executable, "-c", WRITER], host=host, limit="8M") for host in [*range(6)] * 2]
    assert all(next_line(writer) == "ready" for writer in writers)
    shape_links_to_donors(rig)
    before = count_silences(rig)
    for writer in writers:
        print(file=writer.stdin, flush=True)
    assert all(next_line(writer) == "written" for writer in writers)
    silences = count_silences(rig) - before
    assert silences == 0, f"no node failed, but writes went around a silent donor {silences} times"
