"""A copy of a host's disk or state must be told from the real one."""

import contextlib
import os
import select
import shutil
import sys

import pytest

from local_cluster import execute, wait_until
from record import PATIENCE
from runs import ask, next_line, start_host
from test_identity import KERNEL_BOOT, Machines
from test_rescue import count_copies

# Marks one half of its pages for each "write", and counts those without a mark at any other line.
MARKER = """
import mmap, sys
memory = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
marked = 0
print("ready", flush=True)
for line in sys.stdin:
    if line == "write\\n":
        for page in range(marked, marked + len(memory) // 2, mmap.PAGESIZE):
            memory[page] = 1
        marked += len(memory) // 2
    print(sum(memory[page] != 1 for page in range(0, marked, mmap.PAGESIZE)), "pages are wrong", flush=True)
"""
RIGHT = "0 pages are wrong"


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(Machines, donors=3)


@pytest.mark.known_bug("twin-passes-for-a-reboot", shows="a living program's copies were freed")
def test_a_second_machine_with_the_same_disk_id_and_address_frees_nothing(rig):
    rig.clean_recorder()
    disk, state = rig.disk("host0"), rig.state("host0")
    rig.kill("host0")
    rig.configure("host0", identity_dir=rig.image_of("host0"), state_dir=rig.memory / "elsewhere")
    rig.start_under(rig.with_new(KERNEL_BOOT), "host0")

    def is_told_apart():
        status = rig.status()
        return len(status["hosts"]) == 2 or "HOST_REFUSED" in str(status["problems"])

    wait_until(lambda: not count_copies(rig) or is_told_apart(), PATIENCE, what="donors to judge the second machine")
    rig.outlast_grace()
    assert count_copies(rig), "a living program's copies were freed"
    rig.kill("host0")
    rig.configure("host0", identity_dir=disk, state_dir=state)
    rig.start_node("host0")
    rig.verify()


def test_a_state_that_was_copied_in_use_is_not_served_once_the_original_is_gone(rig):
    program = rig.start([sys.executable, "-c", MARKER], limit="8M")
    assert next_line(program) == "ready"
    original, copy = rig.state("host0"), rig.memory / "backup"
    assert ask(program, "write") == RIGHT
    execute(["cp", "--archive", "--sparse=always", original, copy])
    assert ask(program, "write") == RIGHT
    rig.kill("host0")
    shutil.rmtree(original)
    if start_host(rig, state_dir=copy) is not None:
        assert "copy" in rig.logs()["host0"].splitlines()[-1]
        return
    with contextlib.suppress(BrokenPipeError):
        os.write(program.stdin.fileno(), b"read\n")
    outcome = next_line(program) if select.select([program.stdout], [], [], 5)[0] else "no answer"
    assert outcome == RIGHT, f"served from an old state: {outcome}"
