"""Another program fills the tmpfs that holds a donor's store, or a host's state."""

import contextlib
import mmap
import os
import signal
import sys

import pytest

import store
from local_cluster import MiB, execute, wait_until
from record import PATIENCE

# Waits for a line between taking its memory and using it. Then it asks for more.
LATE_WRITER = """
import mmap
def mapped(mib):
    return mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE)
def use(memory):
    pages = range(0, len(memory), 1 << 16)
    for page in pages:
        memory[page:page + 8] = (page + 1).to_bytes(8)
    assert all(memory[page:page + 8] == (page + 1).to_bytes(8) for page in pages)
memory = mapped(128)
print("ready", flush=True)
input()
use(memory)
try:
    use(mapped(64))
except OSError as error:
    assert error.strerror == "Cannot allocate memory"
"""


@pytest.fixture
def tmpfs(tmp_path):
    """Gives a directory, which the test mounts."""
    yield tmp_path
    execute(["umount", "--lazy", tmp_path])


def move_to(rig, node, tmpfs, mib, option):
    execute(["mount", "-t", "tmpfs", "-o", f"size={mib}M", "none", tmpfs])
    rig.kill(node)
    rig.configure(node, **{option: tmpfs / option}, unbacked=False)
    rig.start_node(node)
    rig.await_health()


def start_writer(rig):
    writer = rig.start([sys.executable, "-c", LATE_WRITER], limit="4M")
    assert writer.stdout.readline() == "ready\n"
    return writer


@contextlib.contextmanager
def filled(tmpfs):
    with open(tmpfs / "filler", "wb", buffering=0) as filler, pytest.raises(OSError, match="No space"):
        while True:
            filler.write(bytes(1 << 16))
    yield
    (tmpfs / "filler").unlink()


def test_writes_to_a_donor_without_memory_go_elsewhere_or_status_says_that_they_wait(rig, tmpfs):
    move_to(rig, "donor0", tmpfs, 540, "store")
    rig.load()
    writer = start_writer(rig)
    with filled(tmpfs):
        print(file=writer.stdin, flush=True)
        wait_until(lambda: writer.poll() is not None or "HOST_BLOCKED" in rig.cli("status", check=False).stdout,
                   PATIENCE, what="the writer to end, or status to say why it does not")
    assert writer.wait(PATIENCE) == 0
    rig.await_health()
    rig.restart("donor1", empty=True)
    rig.verify()


@pytest.mark.at_once
def test_a_host_without_room_for_its_state_refuses_what_is_new_and_serves_the_rest(rig, tmpfs):
    move_to(rig, "host0", tmpfs, 32, "state_dir")
    rig.load()
    writer = start_writer(rig)
    with filled(tmpfs):
        print(file=writer.stdin, flush=True)
        wait_until(lambda: rig.pid("host0") and writer.poll() is not None, PATIENCE, what="the writer to end")
        assert writer.returncode == 0
        newcomer = rig.run(["true"], check=False, timeout=PATIENCE)
        assert newcomer.returncode == 0 or "farfence" in newcomer.stderr
        rig.restart("host0")
        rig.await_progress()
    rig.run(["true"])
    rig.verify()


def test_a_state_dir_that_was_moved_needs_no_more_room_for_granted_memory(make_rig, tmpfs):
    rig = make_rig(donors=2)
    writer = start_writer(rig)
    execute(["mount", "-t", "tmpfs", "-o", "size=16M", "none", tmpfs])
    rig.kill("host0", signal_number=signal.SIGTERM)
    execute(["mv", rig.memory / "host0.state", tmpfs / "state"])
    rig.configure("host0", state_dir=tmpfs / "state")
    rig.revive("host0")
    rig.await_health()
    with filled(tmpfs):
        print(file=writer.stdin, flush=True)
        wait_until(lambda: rig.pid("host0") and writer.poll() is not None, PATIENCE, what="the writer to end")
    assert writer.returncode == 0


def test_a_sparse_copy_of_a_store_is_refused_on_a_full_tmpfs_and_is_whole_once_there_is_room(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=256)
    move_to(rig, "donor0", tmpfs, 400, "store")
    strider = rig.start([sys.executable, "-c", "import mmap; m = mmap.mmap(-1, 160 << 20, flags=mmap.MAP_PRIVATE); "
                         "m[::4 << 20] = b'x' * 40; m[:16 << 20:4096] = b'x' * 4096; print(flush=True); input()"],
                        limit="4M")
    assert strider.stdout.readline() == "\n"
    rig.clean_recorder(size=8 * MiB)
    rig.await_two_copies()
    rig.kill("donor0", signal_number=signal.SIGTERM)
    execute(["cp", "--sparse=always", tmpfs / "store", tmpfs / "copy"])
    (tmpfs / "copy").replace(tmpfs / "store")
    (tmpfs / "spare").write_bytes(bytes(1100 << 10))  # For its tables.
    with filled(tmpfs):
        (tmpfs / "spare").unlink()
        refusal = execute(rig.command_of("donor0"), check=False)
        assert refusal.returncode != 0 and "no room" in refusal.stderr
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    rig.verify()


def test_a_donor_ends_if_its_store_is_cut_short_and_another_file_takes_the_room(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=64)
    move_to(rig, "donor0", tmpfs, 70, "store")
    rig.clean_recorder(size=8 * MiB)
    rig.pause("donor0")
    os.truncate(tmpfs / "store", 0)
    with filled(tmpfs):
        rig.resume("donor0")
        assert rig.await_exit("donor0") == -signal.SIGBUS
        assert "no room" in rig.logs()["donor0"]
    rig.start_node("donor0")
    rig.await_health()
    rig.verify()


def test_a_store_that_was_cut_while_stopped_is_served_from_a_full_tmpfs(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=64)
    move_to(rig, "donor0", tmpfs, 70, "store")
    rig.clean_recorder(size=8 * MiB)
    rig.kill("donor0", signal_number=signal.SIGTERM)
    os.truncate(tmpfs / "store", store.slots(tmpfs / "store", 1)[0][1])
    (tmpfs / "spare").write_bytes(bytes(16 << 10))  # For its tables.
    with filled(tmpfs):
        (tmpfs / "spare").unlink()
        rig.revive("donor0")
        assert rig.report_of("donor0")["capacity_bytes"] < 64 * MiB
    rig.await_health()
    rig.verify()


def test_a_donor_whose_size_does_not_fit_lends_what_it_has_until_there_is_room(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=64)
    move_to(rig, "donor0", tmpfs, 140, "store")
    rig.clean_recorder(size=8 * MiB)
    rig.kill("donor0")
    with filled(tmpfs):
        rig.configure("donor0", size="128M")
        rig.start_node("donor0")
        rig.await_health()
        assert rig.report_of("donor0")["capacity_bytes"] == 64 * MiB
    wait_until(lambda: rig.report_of("donor0")["capacity_bytes"] == 128 * MiB)
    rig.restart("donor1", empty=True)
    rig.verify()


def test_a_reader_that_maps_a_store_takes_none_of_its_room(make_rig, tmpfs):
    rig = make_rig(donors=2, donor_mib=128)
    move_to(rig, "donor0", tmpfs, 131, "store")
    rig.clean_recorder(size=8 * MiB)
    held = (tmpfs / "store").stat().st_blocks
    with open(tmpfs / "store", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        assert mapped.find(b"a signature that no page has") == -1
    assert (tmpfs / "store").stat().st_blocks == held
    assert rig.report_of("donor0")["capacity_bytes"] == 128 * MiB
