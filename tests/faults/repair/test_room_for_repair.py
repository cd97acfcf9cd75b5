"""The room that repair needs exists: hosts keep it back, and operators are told when a step would take it."""

import itertools
import signal
import subprocess
import sys
import time

import pytest

import store
from local_cluster import FARFENCE, MiB, execute, wait_until
from record import PATIENCE
from runs import ask, next_line
from stores.test_full_tmpfs import filled, start_writer

HOARDER = """
import mmap
pieces = []
try:
    while True:
        pieces.append(mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE))
except OSError:
    print("refused", flush=True)
    input()
"""


@pytest.fixture
def mount_tmpfs(tmp_path):
    """Gives the directory of a new tmpfs of so many MiB."""
    mounted = []

    def mount(mib):
        directory = tmp_path / f"tmpfs{len(mounted)}"
        directory.mkdir()
        execute(["mount", "-t", "tmpfs", "-o", f"size={mib}M", "none", directory])
        mounted.append(directory)
        return directory

    yield mount
    for directory in mounted:
        execute(["umount", "--lazy", directory])


def move_stores(rig, directories):
    for donor, directory in zip(rig.donors, directories):
        rig.configure(donor, store=directory / donor)
    rig.restart(*rig.donors)
    rig.await_health()


def take_all(rig, name="recorder", host=0):
    """A recorder that has been granted memory until it was refused."""
    return rig.recorder(name, host, size=1024 * MiB, piece=4 * MiB, roles="w", run_class="latency")


def measure_room(rig, name="recorder", host=0):
    """The bytes that a program is granted."""
    recorder = take_all(rig, name, host)
    committed = rig.report_of(rig.hosts[host])["committed_bytes"]
    recorder.finish()
    rig.wait_for(lambda status: status["committed_bytes"] == 0)
    return committed


def await_repair(rig, host="host0"):
    """Or the host's word that it has no room."""
    def outcome():
        node = rig.node(host)
        return node if node.get("single_copy_bytes") == 0 or "room" in (node.get("blocked_reason") or "") else None

    assert wait_until(outcome, PATIENCE)["single_copy_bytes"] == 0, "no room for repair"


def await_down(rig, donor, host="host0"):
    rig.wait_for(lambda status: "donors" in (entry := rig.entry(status, host)) and
                 all(view["state"] == "down" for view in entry["donors"] if view["name"] == donor))


def objection(rig, command, donor):
    result = rig.cli(command, donor, *["--no-wait"] * (command == "drain"), check=False)
    assert result.returncode == 1, f"{command} said yes"
    return result.stdout + result.stderr


@pytest.mark.parametrize("command", ["ok-to-stop", "drain"])
def test_room_in_one_rack_is_of_no_use_to_the_other(make_rig, command):
    rig = make_rig(donors=6, donor_mib=64, domains="aaabbb")
    rig.clean_recorder(size=88 * MiB)
    rig.kill("donor5")
    await_down(rig, "donor5")
    rig.await_two_copies()
    assert "short of room" in objection(rig, command, "donor4")
    wait_until(lambda: rig.cli("ok-to-stop", "donor0", check=False).returncode == 0)


@pytest.mark.parametrize("command", ["ok-to-stop", "drain"])
def test_a_donor_that_a_host_cannot_reach_is_of_no_use_to_it(make_rig, command):
    rig = make_rig(donors=3)
    rig.clean_recorder()
    rig.cut(["host0"], ["donor2"])
    await_down(rig, "donor2")
    rig.await_two_copies()
    assert "that host0 reaches" in objection(rig, command, "donor0")


def test_a_drain_leaves_the_room_to_repair_a_later_loss(make_rig):
    rig = make_rig(donors=4, donor_mib=96)
    rig.clean_recorder(size=104 * MiB)
    assert "could repair the loss" in objection(rig, "drain", "donor0")
    rig.add_donor(96)
    rig.await_health()
    rig.cli("drain", "donor0")


GROWER = """
import mmap, os
memory = mmap.mmap(-1, 132 << 20, flags=mmap.MAP_PRIVATE)
memory[::mmap.PAGESIZE] = b"x" * (len(memory) // mmap.PAGESIZE)
print("ready", flush=True)
try:
    if input() == "allocate":
        more = mmap.mmap(-1, 128 << 20, flags=mmap.MAP_PRIVATE)
    elif os.fork() == 0:
        os._exit(0)
    print("granted", flush=True)
except OSError:
    print("refused", flush=True)
input()
"""


@pytest.mark.parametrize("step", ["fork", "allocate"])
def test_what_is_granted_during_a_drain_leaves_that_room_too(make_rig, step):
    rig = make_rig(donors=4, donor_mib=256)
    program = rig.start([sys.executable, "-c", GROWER], limit="16M", **{"class": "latency"})
    assert next_line(program) == "ready"
    rig.configure("donor0", link="100Mbit", inject_link="100Mbit")  # So that the drain takes seconds.
    rig.restart("donor0")
    rig.await_health()
    rig.cli("drain", "donor0", "--no-wait")
    assert ask(program, step) == "refused"
    rig.cli("drain", "donor0", "--no-wait")  # As when an operator looks at it again.


def test_a_drain_and_an_allocation_whose_host_has_not_heard_of_it_are_not_both_accepted(make_rig):
    rig = make_rig(donors=4, donor_mib=256)
    program = rig.start([sys.executable, "-c", GROWER], limit="16M", **{"class": "latency"})
    assert next_line(program) == "ready"
    rig.cut(["host0"], ["donor0"])
    await_down(rig, "donor0")
    drain = rig.spawn([FARFENCE, "drain", *rig._fleet_flags(), "donor0", "--no-wait"], stderr=subprocess.DEVNULL)
    wait_until(lambda: rig.node("donor0").get("state") == "draining", PATIENCE)
    answer = ask(program, "allocate")
    rig.heal()
    assert drain.wait(PATIENCE) != 0 or answer == "refused", "both were accepted"
    rig.wait_for(lambda status: rig.entry(status, "donor0")["state"] == ("up" if drain.returncode else "draining"))


def test_nor_are_they_if_the_host_does_not_answer_the_drain(make_rig):
    rig = make_rig(donors=4, donor_mib=256)
    program = rig.start([sys.executable, "-c", GROWER], limit="16M", **{"class": "latency"})
    assert next_line(program) == "ready"
    rig.cut(["host0"], ["donor0"])
    await_down(rig, "donor0")
    rig.pause("host0")
    drain = rig.cli("drain", "donor0", "--no-wait", check=False)
    rig.resume("host0")
    assert drain.returncode != 0 or ask(program, "allocate") == "refused", "both were accepted"


FILLER = """
import mmap, sys
pieces = []
print("ready", flush=True)
for line in sys.stdin:
    if line == "grow\\n":
        pieces.append(mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE))
        pieces[-1][::1 << 15] = bytes([len(pieces)]) * 128
    checked = enumerate(pieces if line == "check\\n" else [], 1)
    print("right" if all(piece[::1 << 15] == bytes([mark]) * 128 for mark, piece in checked) else "wrong", flush=True)
"""


@pytest.mark.at_once
def test_safe_copies_make_way_when_the_only_room_is_in_the_survivors_rack(make_rig):
    rig = make_rig(donors=6, donor_mib=64, domains="abcabc")
    program = rig.start([sys.executable, "-c", FILLER], limit="8M", **{"class": "latency"})
    assert next_line(program) == "ready"
    # What is left in the end has room for 32 extents.
    while sum(store.holdings(rig.store(donor))["copies"].total() for donor in rig.donors) < 2 * 30:
        assert ask(program, "grow") == "right"
    for donor in "donor0", "donor1":
        rig.kill(donor)
        await_down(rig, donor)
        rig.await_two_copies()
    rig.restart("donor2", "donor5", empty=True)
    assert ask(program, "check") == "right"


def test_so_do_those_of_other_hosts(make_rig):
    rig = make_rig(donors=6, hosts=4, donor_mib=64, domains="abcabc", cache="16M")
    for host in range(4):
        rig.recorder(f"service{host}", host, size=32 * MiB, run_class="latency")
    rig.kill("donor0")
    await_down(rig, "donor0")
    rig.await_two_copies()
    rig.kill("donor1")
    await_down(rig, "donor1")
    wait_until(lambda: rig.status()["single_copy_bytes"] == 0, 15, what="other hosts to make way")


def test_status_says_when_the_next_loss_could_not_be_repaired(make_rig):
    rig = make_rig(donors=4, donor_mib=96)
    rig.clean_recorder(size=104 * MiB)
    rig.await_health()
    rig.kill("donor3")
    await_down(rig, "donor3")
    rig.await_two_copies()
    rig.cli("forget", "donor3", "--force")
    rig.await_problem("NO_REPAIR_ROOM")
    rig.add_donor(96)
    rig.wait_for(lambda status: "NO_REPAIR_ROOM" not in str(status["problems"]))


def test_a_second_drain_counts_the_copies_that_the_first_has_yet_to_move(make_rig):
    rig = make_rig(donors=5, donor_mib=96)
    rig.clean_recorder(size=104 * MiB)
    rig.configure("donor0", link="100Mbit", inject_link="100Mbit")  # So that the drain takes seconds.
    rig.restart("donor0")
    rig.await_health()
    rig.cli("drain", "donor0", "--no-wait")
    assert "could repair the loss" in objection(rig, "drain", "donor1")


def test_two_drains_that_begin_together_are_not_both_accepted(make_rig):
    rig = make_rig(donors=4)
    rig.kill("donor3")  # Each command's survey waits for it, so neither sees the other's drain.
    drains = [rig.spawn([FARFENCE, "drain", *rig._fleet_flags(), donor, "--no-wait"], stderr=subprocess.DEVNULL)
              for donor in rig.donors[:2]]
    accepted = [drain.wait(PATIENCE) for drain in drains].count(0)
    assert accepted < 2, "both drains were accepted"
    assert [donor["state"] for donor in rig.status()["donors"]].count("draining") == accepted


def test_a_donor_lends_no_more_than_its_tmpfs_holds(mount_tmpfs, make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    move_stores(rig, [mount_tmpfs(68) for _ in rig.donors])
    take_all(rig)
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


def test_room_is_kept_for_a_donor_that_the_host_has_not_heard(make_rig):
    rig = make_rig(donors=3, donor_mib=[128, 128, 32])
    rig.kill("donor2")
    rig.restart("host0", empty=True)
    wait_until(lambda: len(rig.node("host0").get("donors", [])) >= 2)
    take_all(rig)
    rig.start_node("donor2")
    rig.await_health()
    rig.kill("donor0")
    await_down(rig, "donor0")
    await_repair(rig)


@pytest.mark.parametrize("loss", ["two reboots", "forgotten"])
def test_a_paused_host_finds_its_room_for_repair_untaken(make_rig, loss):
    rig = make_rig(donors=3, hosts=2, donor_mib=96)
    take_all(rig)
    rig.pause("host0")
    if loss == "forgotten":
        rig.kill("donor0")
        rig.cli("forget", "donor0", "--force")
    else:
        rig.restart("donor0", "donor1", empty=True)
        rig.restart("host1")  # So that it meets them at once.
        rig.wait_for(lambda status: [view["state"] for view in rig.entry(status, "host1").get("donors", [])]
                     == ["up"] * 3)
    take_all(rig, "rival", host=1)
    rig.resume("host0")
    wait_until(lambda: any(f"donor0 is {state}" in rig.logs()["host0"] for state in ("down", "gone")))
    await_repair(rig)


@pytest.mark.parametrize("when", ["to the same stores", "before the other has told its count", "after a reboot"])
@pytest.mark.at_once
def test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair(make_rig, when):
    rig = make_rig(donors=3, hosts=2, donor_mib=96)
    assert next_line(rig.start([sys.executable, "-c", HOARDER])) == "refused"
    rig.kill("host0")
    rig.restart(*rig.donors)
    rig.status_of_all_donors()
    rig.cli("forget", "host0", "--force")
    if "reboot" in when:
        rig.restart("donor2", empty=True)
        rig.restart("host1")  # So that it meets the new store at once.
    rig.wait_for(lambda status: [view["state"] for view in rig.entry(status, "host1").get("donors", [])] == ["up"] * 3)
    take_all(rig, host=1)
    if "count" in when:
        rig.pause("host1")
        rig.restart(*rig.donors)  # They keep its copies, but not its count.
        rig.status_of_all_donors()
    rig.start_node("host0")
    wait_until(lambda: "room" in (rig.node("host0").get("blocked_reason") or ""), PATIENCE)
    copies = [store.holdings(rig.store(donor))["copies"].total() for donor in rig.donors]
    assert sum(copies) < 60, "the forgotten host has filled the donors"  # Of 72, of which 24 are for repair.
    if "count" in when:
        rig.resume("host1")
        rig.wait_for(lambda status: [view["state"] for view in rig.entry(status, "host1").get("donors", [])]
                     == ["up"] * 3)
    rig.kill("donor0")
    await_down(rig, "donor0", "host1")
    await_repair(rig, "host1")


@pytest.mark.at_once
def test_no_room_is_kept_for_a_host_that_stopped_just_after_its_job(make_rig):
    rig = make_rig(donors=3, hosts=2, donor_mib=96)
    before = measure_room(rig, "before", host=1)
    rig._stop_sampling()  # Asking for the status prompts heartbeats.
    job = rig.start([sys.executable, "-c", HOARDER])
    assert job.stdout.readline() == "refused\n"  # So the host has just asked every donor afresh.
    job.kill()
    wait_until(lambda: not any(store.holdings(rig.store(donor))["copies"] for donor in rig.donors), PATIENCE)
    time.sleep(0.5)
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.restart("donor0", empty=True)
    rig.restart("host1")  # So that it meets the new store at once.
    rig.wait_for(lambda status: [view["state"] for view in rig.entry(status, "host1").get("donors", [])] == ["up"] * 3)
    assert measure_room(rig, "after", host=1) >= before, "less is granted"


def test_a_donor_that_has_moved_counts_once(make_rig):
    rig = make_rig(donors=2, donor_mib=96)
    before = measure_room(rig, "before")
    rig.configure("donor1", listen="127.0.1.99:7400")
    rig.restart("donor1")
    wait_until(lambda: ("127.0.1.99:7400", "up") in
               [(view["address"], view["state"]) for view in rig.node("host0").get("donors", [])], PATIENCE)
    rig.restart("host0")
    wait_until(lambda: len(rig.node("host0").get("donors", [])) >= 2, PATIENCE)
    tries = itertools.count()
    wait_until(lambda: measure_room(rig, f"after{next(tries)}") >= before, 20, what="all the room to be granted")


def test_adding_a_large_donor_takes_no_room_away(make_rig):
    rig = make_rig(donors=3, donor_mib=96)
    before = measure_room(rig)
    large = rig.add_donor(1536)
    rig.await_health()
    take_all(rig, "after")
    assert rig.report_of("host0")["committed_bytes"] >= before, "less is granted"
    rig.kill(large)
    await_down(rig, large)
    await_repair(rig)


def test_granted_memory_can_be_written_after_another_program_has_filled_the_tmpfs(mount_tmpfs, make_rig):
    rig = make_rig(donors=3, donor_mib=192)
    tmpfs = mount_tmpfs(600)
    move_stores(rig, [tmpfs] * 3)
    writer = start_writer(rig)
    with filled(tmpfs):
        print(file=writer.stdin, flush=True)
        wait_until(lambda: writer.poll() is not None or "HOST_BLOCKED" in rig.cli("status", check=False).stdout,
                   PATIENCE)
        assert writer.poll() == 0, "writes to granted memory wait"
