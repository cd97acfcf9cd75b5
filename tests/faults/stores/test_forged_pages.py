"""Pages that were changed in a store and given valid checksums. Only their host can tell, by reading them."""

import signal
import sys

import pytest

import store
from local_cluster import MiB, wait_until
from losses import give_up_unknown_donors
from record import PATIENCE
from runs import ask, next_line
from donors.test_ailing import copies_on, slowed
from repair.test_room_for_repair import await_down
from stores.test_misplaced_pages import RIGHT, check_donor0_alone, revive_donor0, writer

# Says how its child ended, which exits with 1 if it reads a wrong byte.
FORKS_A_READER = """
import mmap, os
memory = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
memory[::4096] = expected = b"x" * 8192
print("ready", flush=True)
input()
if os.fork() == 0:
    print("forked", flush=True)
    input()
    os._exit(memory[::4096] != expected)
print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
"""
SLEEPS_ON_A_LARGE_MAPPING = """
import mmap
memory = mmap.mmap(-1, 110 << 30, flags=mmap.MAP_PRIVATE)
memory[:256 << 20:4 << 20] = b"x" * 64
memory[:32 << 20:4096] = b"x" * 8192
print("ready", flush=True)
input()
"""


def forge_at_donor0(rig, every=1):
    rig.kill("donor0")
    path = rig.store("donor0")
    store.forge_pages(path, but=set(store.slots(path, 1)) - set(store.slots(path, every)))
    revive_donor0(rig)


def test_one_forged_page_has_all_its_donors_copies_read_back_and_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    reader = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    assert ask(reader, "check") == RIGHT
    wait_until(lambda: "donor donor0 has a forged page" in rig.logs()["host0"], what="the host to name the forger")
    check_donor0_alone(rig, program)


@pytest.mark.parametrize("successor", [True, False], ids=["is handed on", "is alone"])
def test_a_page_whose_last_copy_is_forged_is_lost(make_rig, successor):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check", "check")
    forge_at_donor0(rig, every=128)
    rig.kill("donor1")
    if successor:
        rig.start_node("donor1", empty=True)
    else:
        await_down(rig, "donor1")
        wait_until(lambda: rig.cli("forget", "--force", "donor1", check=False).returncode == 0, PATIENCE)
    print("check", file=program.stdin, flush=True)
    give_up_unknown_donors(rig)
    assert program.wait(PATIENCE) == -signal.SIGBUS
    rig.await_problem("PAGES_LOST")


def reader_of_forged_pages(rig):
    """It waits, since donor1 has the right ones, and is paused."""
    program = writer(rig, 0, "1 1", "check", "check")
    forge_at_donor0(rig, every=128)
    rig.pause("donor1")
    print("check", file=program.stdin, flush=True)
    wait_until(lambda: "donor donor0 has a forged page" in rig.logs()["host0"], PATIENCE)
    return program


def test_forged_pages_count_neither_as_copies_nor_as_lost_while_the_right_ones_are_away(make_rig):
    """The reader is stopped, so the next daemon has only its records to go by."""
    rig = make_rig(donors=2, donor_mib=128)
    program = reader_of_forged_pages(rig)
    program.send_signal(signal.SIGSTOP)
    rig.restart("host0")
    rig.add_donor(128, domain="donor1")
    wait_until(lambda: rig.node("donor2").get("counters", {}).get("pages_pulled"), PATIENCE)
    rig.outlast_grace()
    assert rig.status()["single_copy_bytes"] >= 20 * MiB
    rig.resume("donor1")
    program.send_signal(signal.SIGCONT)
    assert next_line(program) == RIGHT
    check_donor0_alone(rig, program)


def test_a_link_that_spoils_every_page_loses_none(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check", "check")
    rig.garble(range(2000, 2006), 99)
    print("check", file=program.stdin, flush=True)
    wait_until(lambda: "a page was damaged" in rig.logs()["host0"], PATIENCE)
    rig.outlast_grace()
    rig.heal()
    assert next_line(program) == RIGHT


def replace_donor1_from_the_forger(rig, mib):
    """A host that has seen the forgery rightly keeps donor1's copies for good."""
    def is_replaced():
        assert "has a forged page" not in rig.logs()["host0"], "the host has seen the forgery too soon"
        return copies_on(rig, "donor1") == 0

    rig.kill("donor1")
    await_down(rig, "donor1")  # A copy that is made sooner is read back.
    rig.add_donor(mib, domain="donor1")
    wait_until(is_replaced, PATIENCE, what="repair from the forger")


def test_a_child_whose_copies_all_come_from_a_forger_does_not_wait(make_rig):
    rig = make_rig(donors=2, donor_mib=192)
    program = rig.start([sys.executable, "-c", FORKS_A_READER], limit="8M")
    assert next_line(program) == "ready"
    forge_at_donor0(rig, every=128)
    replace_donor1_from_the_forger(rig, 192)
    assert ask(program, "fork") == "forked"
    rig.revive("donor1")
    assert ask(program, "read") in ("0", str(-signal.SIGBUS))


def test_a_host_finds_a_forgery_in_pages_that_no_program_reads(make_rig):
    """So large a process has an extent read back every five seconds."""
    rig = make_rig(donors=2, donor_mib=140 << 10)
    program = rig.start([sys.executable, "-c", SLEEPS_ON_A_LARGE_MAPPING], limit="8M")
    assert next_line(program) == "ready"
    forge_at_donor0(rig)
    wait_until(lambda: "donor donor0 has a forged page" in rig.logs()["host0"], PATIENCE)


@pytest.mark.known_bug("unread-forgery-counts-as-a-copy", shows="the last right copy")
def test_a_forgery_that_nobody_has_read_is_no_reason_to_let_the_other_copy_go(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check", "check")
    forge_at_donor0(rig, every=128)
    rig.restart("donor1", empty=True)
    assert ask(program, "check") == RIGHT, "status let the last right copy go"


def test_three_copies_outlast_a_forgery_that_nobody_has_read_and_a_lost_store(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    rig.run_options["copies"] = 3
    program = writer(rig, 0, "1 1", "check", "check")
    rig.kill("donor0")
    store.forge_pages(rig.store("donor0"))
    await_down(rig, "donor0")
    rig.revive("donor0")
    rig.await_health()
    rig.restart("donor1", empty=True)
    rig.await_health()
    assert ask(program, "check") == RIGHT


def test_a_donor_that_returns_keeps_its_copies_until_the_ones_filled_from_a_forger_are_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    replace_donor1_from_the_forger(rig, 128)
    rig.revive("donor1")
    rig.wait_for(lambda status: status["committed_bytes"] == 2 * rig.entry(status, "host0")["committed_bytes"]
                 and rig.entry(status, "donor1")["state"] == "up")
    assert ask(program, "check") == RIGHT


def test_a_slow_donor_beside_a_forger_keeps_its_copies_until_their_successors_are_mended(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig, every=128)
    with slowed(f"ip saddr {rig.ip('donor1')}"):
        rig.await_problem("DONOR_AILING")
        rig.add_donor(128, domain="donor1")
        wait_until(lambda: copies_on(rig, "donor1") == 0, PATIENCE, what="copies to leave the slow donor")
    assert ask(program, "check") == RIGHT


def test_a_drain_moves_its_own_pages_and_not_a_forgers(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    rig.add_donor(128, domain="donor1")
    rig.await_health()
    rig.cli("drain", "donor1")
    assert ask(program, "check") == RIGHT


def test_a_donor_that_has_served_a_forged_page_still_hands_on_its_good_ones(make_rig):
    """Both donors have some forged pages, as after a forger's drain. The host reads only donor1's."""
    rig = make_rig(donors=2, donor_mib=192)
    program = writer(rig, 0, "1 1")
    forge_at_donor0(rig)
    good = set(store.slots(rig.store("donor1"), 1))
    reader = writer(rig, 0, "1 1")
    rig.kill("donor1")
    store.forge_pages(rig.store("donor1"), but=good)
    rig.wait_for(lambda status: status["single_copy_bytes"])
    rig.revive("donor1")
    rig.await_health()
    assert ask(reader, "check") == RIGHT
    copies = copies_on(rig, "donor1")
    for _ in range(4):
        rig.add_donor(192, domain="donor1")
    wait_until(lambda: copies_on(rig, "donor1") <= copies / 2, PATIENCE, what="copies to move")
    assert ask(program, "check") == RIGHT
