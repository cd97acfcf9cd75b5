"""What this release has added must do no harm while a daemon of 0.7.0 serves."""

import shutil
import sys

import pytest

from local_cluster import BUILD, MiB, execute, wait_until
from runs import ask, next_line, shell
from stores.test_full_tmpfs import tmpfs
from upgrades.test_rolling_upgrade import Machines

__all__ = ["tmpfs"]

pytestmark = pytest.mark.parametrize("earlier", ["0.7.0"], indirect=True)

# Moves 32 MiB that it may not read over another mapping.
MOVER = """
import ctypes, mmap
libc = ctypes.CDLL(None, use_errno=True)
libc.mremap.restype = ctypes.c_long
size = 32 << 20
blocks = [mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE) for _ in range(2)]
source, target = (ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block))) for block in blocks)
ctypes.memset(source, 7, size)
libc.mprotect(source, size, mmap.PROT_READ)
assert libc.madvise(source, size, 21) == 0  # MADV_PAGEOUT. Read again, they are clean, and in the cache.
ctypes.string_at(source, size)
libc.mprotect(source, size, 0)
print("ready", flush=True)
input()
moved = libc.mremap(source, size, size, 3, target) != -1
place = target if moved else source
libc.mprotect(place, size, mmap.PROT_READ)
is_whole = ctypes.string_at(place, size) == bytes([7]) * size
print("moved," if moved else "refused,", "and whole" if is_whole else "and changed", flush=True)
"""


def test_a_move_of_closed_pages_is_refused_before_it_begins(own_network, make_cluster, earlier):
    """That daemon cannot fetch one that leaves the cache on its way."""
    rig = make_cluster(Machines, first=earlier, donors=2, cache="256M")
    rig.install("host0", BUILD)
    program = rig.start([sys.executable, "-c", MOVER], limit="128M")
    assert next_line(program) == "ready"
    assert ask(program, "move") == "refused, and whole"


def test_second_names_that_it_has_overlooked_replace_no_runs_terms(own_network, make_cluster, earlier, tmpfs):
    rig = make_cluster(Machines, first=BUILD, donors=2, donor_mib=128)
    execute(["mount", "-t", "tmpfs", "-o", "mode=700", "none", tmpfs])
    rig.kill("host0")
    shutil.rmtree(rig.memory / "host0.state")
    rig.configure("host0", state_dir=tmpfs)
    rig.start_node("host0")
    rig.await_health()
    shell(rig, "lasting", attach="at-once")
    job = shell(rig, "job", attach="at-once")
    rig.change("host0", earlier)
    rig.reap(job)
    wait_until(lambda: len(list(tmpfs.glob("run-*"))) == 1, what="the job's run to end")
    rig.change("host0", earlier)
    shell(rig, "service", attach="at-once", reserve="16M")
    rig.change("host0", BUILD)
    runs = {each["name"]: each["reserved_bytes"] for each in rig.report_of("host0")["partitions"]}
    assert runs == {"lasting": 0, "service": 16 * MiB}
