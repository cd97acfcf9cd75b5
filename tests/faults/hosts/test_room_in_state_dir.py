"""No room in state-dir that is owed is given away, and a full one holds up only the process that needs more."""

import signal
import sys

import pytest

from hosts.test_large_processes import ROOMY, start_large
from local_cluster import MiB, execute, wait_until
from record import PATIENCE
from runs import ask, next_line, start_host, tell
from stores.test_full_tmpfs import filled, move_to, tmpfs
from stores.test_misplaced_pages import RIGHT, writer

__all__ = ["tmpfs"]

# Maps so many MiB, or as much as it can in pieces of 4. Writes to every extent, or unmaps its second mapping.
MAPPER = """
import mmap, sys
pieces = []
def take(mib):
    pieces.append(mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE))
for line in sys.stdin:
    try:
        if line == "write\\n":
            places = [(piece, at) for piece in pieces for at in range(0, len(piece), 4 << 20)]
            for piece, at in places:
                piece[at:at + (64 << 10):4096] = b"x" * 16
            assert all(piece[at] == ord("x") for piece, at in places)
        elif line == "unmap\\n":
            pieces.pop(1).close()
        elif line == "all\\n":
            while True:
                take(4)
        else:
            take(int(line))
        print("ok", flush=True)
    except OSError:
        print("refused", flush=True)
"""


def mapper(rig):
    program = rig.start([sys.executable, "-c", MAPPER], limit="8M", attach="at-once")
    assert ask(program, "4") == "ok"
    return program


@pytest.mark.parametrize("history", [["1536"], ["2048", "768", "unmap"]], ids=["large", "shrunk"])
def test_small_processes_and_new_ones_leave_what_is_owed(make_rig, tmpfs, history):
    rig = make_rig(**ROOMY)
    move_to(rig, "host0", tmpfs, 8, "state_dir")
    creditor, *others = [mapper(rig) for _ in range(4)]
    assert [ask(creditor, line) for line in history] == ["ok"] * len(history)
    for other in others:
        ask(other, "900")
    assert [ask(other, "all") for other in others] == ["refused"] * len(others)
    for _ in range(8):
        rig.start(["sleep", "1000"], attach="at-once")
    for program in *others, creditor:
        assert ask(program, "write") == "ok"


def test_a_large_process_needs_no_room_to_be_taken_over(make_rig, tmpfs):
    """A change of the host's file's times has the next daemon look for holes."""
    rig = make_rig(**ROOMY)
    move_to(rig, "host0", tmpfs, 16, "state_dir")
    small, large = writer(rig, 0, "1 1"), start_large(rig)
    assert ask(large, "map 2, write, check") == "ok"
    with filled(tmpfs):
        (tmpfs / "state_dir/host").touch()
        rig.replace_daemon("host0")
        assert ask(small, "check") == RIGHT
        assert ask(large, "check") == "ok"


def test_a_process_whose_table_has_lost_its_room_waits_alone(make_rig, tmpfs):
    """Its table has holes, as a move leaves them."""
    rig = make_rig(**ROOMY)
    move_to(rig, "host0", tmpfs, 16, "state_dir")
    needy = mapper(rig)
    assert [ask(needy, line) for line in ("2048", "write")] == ["ok", "ok"]
    [table] = (tmpfs / "state_dir").glob("partition-*")
    other = writer(rig, 0, "1 1")
    rig.kill("host0", signal_number=signal.SIGTERM)
    before = table.stat().st_blocks
    execute(["fallocate", "--dig-holes", table])
    assert (before - table.stat().st_blocks) * 512 > MiB // 2
    (tmpfs / "state_dir/host").touch()
    with filled(tmpfs):
        for _ in range(2):
            if "host0" in rig.alive():
                rig.kill("host0")
            assert start_host(rig) is None
            assert ask(other, "check") == RIGHT
        tell(needy, "write")
        wait_until(lambda: "no room for its page table" in rig.cli("status", check=False).stdout, PATIENCE)
    assert next_line(needy) == "ok"
    rig.check_takeovers()
