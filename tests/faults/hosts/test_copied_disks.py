"""A copy of a host's disk or state must be told from the real one."""

import contextlib
import os
import select
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest

import store
from local_cluster import MiB, execute, wait_until
from record import PATIENCE
from runs import ask, next_line, remove_second_names, restart_host, shell, start_host, tell
from hosts.test_identity import KERNEL_BOOT, Machines
from repair.test_rescue import await_rescue, count_copies, destroy
from stores import test_misplaced_pages as misplaced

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
# Maps another piece for each "allocate", and marks a page of it. Any other line looks at every page.
ALLOCATOR = """
import mmap, sys
pieces = []
print("ready", flush=True)
for line in sys.stdin:
    if line == "allocate\\n":
        pieces.append(mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE))
        pieces[-1][32 << 20] = 1
    pages = [] if line == "allocate\\n" else range(0, 64 << 20, mmap.PAGESIZE)
    print(sum(piece[page] != (page == 32 << 20) for piece in pieces for page in pages), "pages are wrong", flush=True)
"""
# For each number, forks a child that writes it to every page, reads them all back, and stays. The parent's page
# table never changes, so it outlives a restore.
FORKER = """
import mmap, os, signal, sys
memory = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)
pages = range(0, len(memory), mmap.PAGESIZE)
print("ready", flush=True)
for line in sys.stdin:
    if os.fork() == 0:
        for page in pages:
            memory[page] = int(line)
        print(sum(memory[page] != int(line) for page in pages), "pages are wrong", flush=True)
        signal.pause()
"""
RIGHT = "0 pages are wrong"


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(Machines, donors=3)


@contextlib.contextmanager
def twin_in_place_of_host0(rig):
    """It has the same disk, ids and address, so it passes for a reboot."""
    disk, state = rig.disk("host0"), rig.state("host0")
    if "host0" in rig.alive():
        rig.kill("host0")
    rig.configure("host0", identity_dir=rig.image_of("host0"), state_dir=rig.memory / "elsewhere")
    rig.start_under(rig.with_new(KERNEL_BOOT), "host0")
    rig.await_problem("ENDED_BOOTS")
    yield
    rig.kill("host0")
    rig.configure("host0", identity_dir=disk, state_dir=state)
    rig.start_node("host0")


@pytest.mark.parametrize("busy", [False, True], ids=["idle", "with a program, while donors restart"])
def test_a_second_machine_with_the_same_disk_id_and_address_frees_nothing(rig, busy):
    rig.clean_recorder()
    with twin_in_place_of_host0(rig):
        if busy:
            twins_program = rig.recorder()
            rig.restart(*rig.donors)
            twins_program.do("sweep").kill()
        rig.outlast_grace()
        assert count_copies(rig), "a living program's copies were freed"
    rig.verify()


def test_a_twin_leaves_the_first_machine_its_rescues(own_network, make_cluster):
    """In the end they are all that is left of its pages."""
    rig = make_cluster(Machines, donors=2)
    rig.clean_recorder()
    rig.kill("host0")
    rescuer = rig.add_donor()
    destroy(rig, "donor0")
    await_rescue(rig)
    rig.restart("donor1", empty=True)
    held = set(store.extents(rig.store(rescuer)))
    with twin_in_place_of_host0(rig):
        rig.restart(rescuer)
        rig.await_health()
        rig.outlast_grace()
        assert held <= set(store.extents(rig.store(rescuer))), "a living program's rescues were freed"
    rig.start_node("donor0")
    rig.verify()


def test_a_twin_that_needs_all_the_room_frees_nothing(own_network, make_cluster):
    rig = make_cluster(Machines, donors=2, donor_mib=64)
    rig.clean_recorder(size=48 * MiB)
    held = set(store.extents(rig.store("donor0")))
    with twin_in_place_of_host0(rig):
        greedy = [sys.executable, "-c", "import mmap; mmap.mmap(-1, 48 << 20, flags=mmap.MAP_PRIVATE)"]
        wait_until(lambda: "free-ended-boots" in rig.run(greedy, check=False).stderr, what="a refusal to say why")
        assert held <= set(store.extents(rig.store("donor0"))), "a living program's copies were freed"
    rig.verify()


def test_clones_that_first_started_at_their_images_address_free_nothing(rig):
    """They cannot reach the donors from there, and are then given their own."""
    rig.kill("host0")
    rig.cut(["host0"], rig.donors)
    clones = []
    for _ in range(2):
        clones.append(rig.add_host(cache="16M"))
        rig.kill(clones[-1])
        rig.configure(clones[-1], identity_dir=rig.image_of("host0"), state_dir=rig.memory / clones[-1],
                      listen=rig.address("host0"))
        rig.wrap(clones[-1], rig.with_new(KERNEL_BOOT))
        rig.start_node(clones[-1])
        wait_until(lambda: f"listens on {rig.address('host0')}" in rig.logs()[clones[-1]])
        rig.kill(clones[-1])
        rig.configure(clones[-1], listen=rig.address(clones[-1]))
    rig.heal()
    rig.start_node("host1")
    rig.await_up("host1")
    rig.recorder(host=1)
    rig.kill("host1")
    rig.restart(*rig.donors)
    rig.start_node("host2")
    rig.await_up("host2")
    rig.recorder(host=2).kill()
    assert "host1" in rig.problem("HOST_DOWN") and rig.status()["ended_boot_bytes"] == 0
    rig.start_node("host1")
    rig.verify()


def copy_state_between_writes(rig, kill=True):
    """Then kills the daemon, unless told not to. The original has no second names."""
    program = rig.start([sys.executable, "-c", MARKER], limit="8M")
    assert next_line(program) == "ready"
    original, copy = rig.state("host0"), rig.memory / "backup"
    assert ask(program, "write") == RIGHT
    execute(["cp", "--archive", "--sparse=always", original, copy])
    assert ask(program, "write") == RIGHT
    remove_second_names(original)
    if kill:
        rig.kill("host0")
    return program, original, copy


def test_a_state_that_was_copied_in_use_is_not_served_once_the_original_is_gone(rig):
    program, original, copy = copy_state_between_writes(rig)
    shutil.rmtree(original)
    if start_host(rig, state_dir=copy) is not None:
        assert "copy" in rig.logs()["host0"].splitlines()[-1]
        return
    with contextlib.suppress(BrokenPipeError):
        os.write(program.stdin.fileno(), b"read\n")
    outcome = next_line(program) if select.select([program.stdout], [], [], 5)[0] else "no answer"
    assert outcome == RIGHT, f"served from an old state: {outcome}"


@pytest.mark.parametrize("files", ["*", "host"])
def test_an_old_state_that_is_written_over_the_original_is_not_served(rig, files):
    program, original, copy = copy_state_between_writes(rig)
    execute(["cp", "--archive", "--sparse=always", *copy.glob(files), original])
    if files == "host":
        assert start_host(rig) == 1, "served from an old state"
        assert "is older than" in rig.logs()["host0"]
        return
    assert start_host(rig) is None
    assert "an old copy" in rig.logs()["host0"], "served from an old state"
    assert program.wait(PATIENCE) == -signal.SIGKILL
    rig.recorder()
    rig.verify()


def test_an_old_state_that_is_written_under_a_running_daemon_is_not_served(rig):
    program, original, copy = copy_state_between_writes(rig, kill=False)
    rig.pause("host0")
    for file in filter(Path.is_file, copy.iterdir()):
        execute(["dd", "conv=notrunc,sparse", "bs=4K", f"if={file}", f"of={original / file.name}"])
    rig.expect_takeover("host0")
    rig.resume("host0")
    tell(program, "read")
    assert next_line(program) == "ended with status -9", "served from an old state"
    wait_until(lambda: all(words in rig.logs()["host0"] for words in ("ended by SIGABRT", "an old copy")))


@pytest.mark.parametrize("backup_lacks", ["versions", "a donor"])
def test_a_backup_over_the_hosts_record_in_use_has_no_write_dropped(rig, backup_lacks):
    """There is no spare to write back."""
    rig.await_health()
    remove_second_names(rig.state("host0"))
    record = rig.state("host0") / "host"
    backup = record.read_bytes()
    if backup_lacks == "a donor":
        rig.add_donor(512)
        rig.await_health()
    program = misplaced.writer(rig, 0, "1 1", "2 1")
    with open(record, "r+b") as file:
        file.write(backup)
    if backup_lacks == "a donor":
        wait_until(lambda: "backup_that_lacks_donors" in rig.logs()["host0"], what="the daemon to stop")
        rig.expect_takeover("host0")
        assert rig.await_exit("host0") == 1, "its successor did not refuse"
        assert start_host(rig) == 1 and "older than the page table" in rig.logs()["host0"]
        return
    assert ask(program, "3 1") == misplaced.RIGHT
    restart_host(rig)
    assert ask(program, "check") == misplaced.RIGHT


def test_a_backup_beside_its_record_is_ignored(rig):
    program, original, copy = copy_state_between_writes(rig)
    for file in list(copy.iterdir()):
        file.rename(original / f"{file.name}.bak")
    assert start_host(rig) is None
    assert "an old copy" not in rig.logs()["host0"]
    assert ask(program, "read") == RIGHT


@pytest.mark.at_once
def test_a_state_from_before_an_allocation_is_not_served(rig):
    """The program has written nothing back."""
    program = rig.start([sys.executable, "-c", ALLOCATOR])
    assert next_line(program) == "ready"
    backup = rig.memory / "backup"
    execute(["cp", "--archive", "--sparse=always", rig.state("host0"), backup])
    assert ask(program, "allocate") == RIGHT
    rig.kill("host0")
    remove_second_names(rig.state("host0"))
    execute(["cp", "--archive", "--sparse=always", *backup.iterdir(), rig.state("host0")])
    assert start_host(rig) is None
    assert "an old copy" in rig.logs()["host0"], f"served from an old state: {ask(program, 'read')}"
    assert program.wait(PATIENCE) == -signal.SIGKILL


def restore_state_and_identity_after(rig, step, second_names=False):
    """Both are backed up, and later restored, while the daemon is stopped in order."""
    rig.kill("host0", signal_number=signal.SIGTERM)
    disk, state = rig.image_of("host0"), rig.memory / "backup"
    execute(["cp", "--archive", "--sparse=always", rig.state("host0"), state])
    assert start_host(rig) is None
    outcome = step()
    rig.kill("host0", signal_number=signal.SIGTERM)
    shutil.rmtree(rig.state("host0"))
    if not second_names:
        remove_second_names(rig.state("host0"))
    assert start_host(rig, identity_dir=disk, state_dir=state) is None
    return outcome


def test_a_state_and_an_identity_from_one_backup_serve_no_old_page(rig):
    program = rig.start([sys.executable, "-c", MARKER], limit="8M")
    assert next_line(program) == "ready"
    assert restore_state_and_identity_after(rig, lambda: ask(program, "write")) == RIGHT
    assert "an old copy" in rig.logs()["host0"], "served from an old state"
    assert program.wait(PATIENCE) == -signal.SIGKILL


def reader_that_a_restored_state_lacks(rig, backup_is_of, second_names=False):
    def start_program():
        if backup_is_of == "an earlier boot":
            rig.restart("host0", empty=True)
            rig.await_health()
        program = rig.start([sys.executable, "-c", MARKER], limit="8M")
        assert next_line(program) == "ready"
        assert ask(program, "write") == RIGHT
        return program

    program = restore_state_and_identity_after(rig, start_program, second_names)
    with contextlib.suppress(BrokenPipeError):
        os.write(program.stdin.fileno(), b"read\n")
    return program


@pytest.mark.parametrize("backup_is_of, patience", [
    ("this boot", PATIENCE), ("an earlier boot", 5)])
def test_a_program_that_a_restored_state_lacks_is_not_left_waiting(rig, backup_is_of, patience):
    program = reader_that_a_restored_state_lacks(rig, backup_is_of)
    assert select.select([program.stdout], [], [], patience)[0], "it waits for ever"
    assert next_line(program) in (RIGHT, f"ended with status {-signal.SIGKILL}")


@pytest.mark.known_bug("program-younger-than-the-state-waits", shows="ended with status -9")
def test_such_a_program_keeps_its_pages(rig):
    """The second names were lost with the state."""
    answer = next_line(reader_that_a_restored_state_lacks(rig, "this boot"))
    assert answer == RIGHT, answer


def test_a_child_gets_no_number_of_one_that_a_restored_state_lacks(rig):
    parent = rig.start([sys.executable, "-c", FORKER], reserve="16M", limit="32M")
    assert next_line(parent) == "ready"

    def held():
        return [copy for donor in rig.donors for copy in store.extents(rig.store(donor)).items()]

    def numbers_of_a_child(mark):
        """Its tickets, and its versions, which are nonces under the key that it shares with its siblings."""
        rig.await_health()
        wait_until(lambda: {ticket for ticket, _ in held()} <= parents, PATIENCE, what="strays to be freed")
        assert ask(parent, mark) == RIGHT
        own = [(ticket, versions) for ticket, versions in held() if ticket not in parents]
        return {int(number) for ticket, versions in own for number in (ticket, *versions)} - {0}

    parents = {ticket for ticket, _ in held()}
    first = restore_state_and_identity_after(rig, lambda: numbers_of_a_child(1))
    repeated = len(first & numbers_of_a_child(2))
    assert first and not repeated, f"{repeated} numbers were used again"


@pytest.mark.at_once
def test_donors_take_a_daemon_whose_state_is_several_starts_old(rig):
    def restart_often():
        for _ in range(3):
            restart_host(rig)
            time.sleep(0.25)  # Starts that are closer together run ahead of the clock that numbers them.

    idler = shell(rig, "idler")
    restore_state_and_identity_after(rig, restart_often)
    rig.wait_for(lambda status: "HOST_REFUSED" in str(status["problems"]) or
                 [donor["state"] for donor in rig.entry(status, "host0").get("donors", [])] == ["up"] * 3)
    assert "refuses this host" not in rig.logs()["host0"]
    assert ask(idler, "/bin/echo served") == "served"
    rig.recorder()
    rig.verify()
