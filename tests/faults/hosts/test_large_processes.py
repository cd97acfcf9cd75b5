"""Memory that is committed and never written costs little, and keeps its room."""

import signal
import sys

import pytest

import large_program
from local_cluster import MiB, wait_until
from record import PATIENCE
from runs import ask, next_line, tell
from stores.test_full_tmpfs import filled, move_to, tmpfs  # noqa: F401

ROOMY = {"donors": 4, "donor_mib": 64 << 10, "unbacked": True}


def start_large(rig, **options):
    return rig.start([sys.executable, large_program.__file__], limit="8M", **options)


def state_bytes(rig):
    return sum(file.stat().st_blocks * 512 for file in (rig.memory / "host0.state").glob("partition-*"))


def committed_on_donors(rig):
    return sum(donor["committed_bytes"] for donor in rig.status_of_all_donors()["donors"])


@pytest.mark.parametrize("copies", [2, 3])
def test_ranges_are_granted_cloned_and_freed_through_takeovers_and_a_donors_death(make_rig, copies):
    rig = make_rig(**ROOMY)
    program = start_large(rig, copies=copies)
    assert ask(program, "map 8, write") == "ok"
    assert state_bytes(rig) < 4 * MiB  # Tables for all of it would take 16.
    assert committed_on_donors(rig) >= copies * 8192 * MiB
    for turn, way in enumerate([signal.SIGKILL, signal.SIGTERM, signal.SIGKILL]):
        wait_until(lambda: rig.successor("host0"), PATIENCE)
        tell(program, "map 4, fork, unmap")
        if turn == 1:
            rig.kill("donor0")
        rig.replace_daemon("host0", way)
        assert next_line(program) == "ok"
    rig.await_all_copies()
    rig.kill("donor1")
    assert ask(program, "check, unmap") == "ok"
    rig.start_node("donor0")
    rig.start_node("donor1")
    wait_until(lambda: committed_on_donors(rig) < 1024 * MiB, PATIENCE, what="the copies to be freed")


def test_the_tables_of_a_large_process_have_their_room_in_state_dir(make_rig, tmpfs):  # noqa: F811
    rig = make_rig(**ROOMY)
    move_to(rig, "host0", tmpfs, 40, "state_dir")
    first, second = start_large(rig), start_large(rig)
    assert ask(first, "map 10") == "ok"
    assert ask(second, "map 10") == "Cannot allocate memory"
    assert ask(first, "unmap") == "ok"
    assert ask(second, "map 10") == "ok"
    with filled(tmpfs):  # Somebody else takes that room.
        tell(second, ", ".join(["write"] * 16))
        wait_until(lambda: "room in state-dir" in rig.cli("status", check=False).stdout, PATIENCE)
    assert next_line(second) == "ok"
    assert ask(second, "check") == "ok"
