"""Whatever befalls a store, the donor finds it, and leaves a file that its next start can rely on."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import store
from local_cluster import FARFENCE, execute, flags, process_state, read_unless_gone, wait_until
from repair.test_room_for_repair import mount_tmpfs, move_stores  # noqa: F401
from runs import ask
from service_manager import ServiceManager
from stores.test_misplaced_pages import RIGHT, writer


@pytest.fixture
def pair(make_rig):
    return make_rig(donors=2, donor_mib=128)


def survive_on_the_file_of_donor0(rig):
    rig.await_health()
    rig.restart("donor0")
    rig.restart("donor1", empty=True)
    rig.verify()


def await_finding(rig):
    wait_until(lambda: rig.node("donor0").get("counters", {}).get("pages_pulled"), what="donor0 to be repaired")


def test_no_file_takes_the_place_of_a_closed_log(pair):
    path = pair.memory / "lone.store"
    options = flags(config="/dev/null", key_file=pair.dir / "key", listen="127.0.9.1:7400", size="16M", store=path,
                    identity_dir=pair.dir / "third.identity")
    donor = pair.spawn(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", FARFENCE, "donor", *options])
    wait_until(path.exists)
    assert [os.path.realpath(f"/proc/{donor.pid}/fd/{number}") for number in range(3)] == ["/dev/null"] * 3


@pytest.mark.at_once
def test_a_program_finds_closed_what_was_closed(pair):
    script = "test ! -e /proc/self/fd/0 && test ! -e /proc/self/fd/1"
    execute(["sh", "-c", 'exec "$@" <&- >&-', "sh", *pair.prefix(), "sh", "-c", script])


def test_a_store_that_was_cut_off_in_use_is_whole_at_the_next_start(pair):
    pair.clean_recorder()
    os.truncate(pair.store("donor0"), 0)
    await_finding(pair)
    survive_on_the_file_of_donor0(pair)


def test_damaged_records_are_written_again_before_a_donor_stops(pair):
    pair.clean_recorder()
    pair.pause("donor0")
    store.DAMAGE["records"](pair.store("donor0"))
    os.kill(pair.pid("donor0"), signal.SIGTERM)
    pair.resume("donor0")
    pair.await_exit("donor0")
    pair.restart("donor1", empty=True)
    pair.start_node("donor0")
    pair.verify()


def test_a_backup_is_copied_over_a_store_in_use(pair):
    recorder = pair.clean_recorder()
    backup = pair.copy_store("donor0")
    recorder.do("work").await_progress(10000, roles="s")
    recorder.do("rest")
    pair.await_health()
    pair.pause("donor0")
    subprocess.run(["cp", backup, pair.store("donor0")], check=True)
    pair.resume("donor0")
    wait_until(lambda: pair.node("donor0").get("counters", {}).get("pages_damaged"), what="old pages to be found")
    await_finding(pair)
    survive_on_the_file_of_donor0(pair)


def test_pages_in_another_copys_place_do_not_count(pair):
    pair.clean_recorder()
    pair.kill("donor0")
    with open(pair.store("donor0"), "r+b") as file:
        places = [store.place_of_body(body) for _, body in store.records(file)]
        places.sort(key=lambda place: int.from_bytes(os.pread(file.fileno(), 8, place), "little"))
        os.pwrite(file.fileno(), os.pread(file.fileno(), store.BODY_BYTES, places[-1]), places[0])
    pair.start_node("donor0")
    wait_until(lambda: pair.counter("pages_damaged") == 1024, what="the misplaced pages to be found")
    survive_on_the_file_of_donor0(pair)


def delete_both_names(rig, donor, path):
    rig.pause(donor)
    path.unlink()
    store.second_name(path).unlink(missing_ok=True)
    rig.resume(donor)


def test_hosts_hear_at_once_of_a_cut_that_no_read_and_no_scrub_has_met(make_rig):
    """The scrub needs 15 s to reach the last of these copies."""
    rig = make_rig(donors=2, donor_mib=384)
    filler = rig.start([sys.executable, "-c", "import mmap; m = mmap.mmap(-1, 240 << 20, flags=mmap.MAP_PRIVATE); "
                        "m[::4096] = b'x' * 61440; print(flush=True); input()"], limit="4M")
    assert filler.stdout.readline() == "\n"
    path = rig.store("donor0")
    length = path.stat().st_size
    os.truncate(path, store.place_of_body(55))
    wait_until(lambda: path.stat().st_size == length)
    wait_until(lambda: "was cut off" in rig.logs()["donor0"], what="the donor to tell of the cut")
    await_finding(rig)


def test_ok_to_stop_knows_of_a_cut_that_was_made_a_moment_ago(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    writer(rig, 0, "1 1")
    os.truncate(rig.store("donor0"), store.place_of_body(0))
    assert rig.cli("ok-to-stop", "donor1", check=False).returncode != 0 or rig.counter("pages_pulled"), "it said yes"


@pytest.mark.parametrize("replaced", [False, True], ids=["deleted", "replaced by a backup"])
def test_every_store_loses_its_name_in_use_and_is_whole_as_soon_as_it_has_it_again(pair, replaced):
    backups = {donor: pair.copy_store(donor) for donor in pair.donors}
    pair.load()
    for donor, backup in backups.items():
        path, of_backup = pair.store(donor), backup.stat()
        own = path.stat()
        backup.chmod(0o664)  # As some umasks leave it.
        backup.replace(path) if replaced else path.unlink()
        wait_until(lambda: path.exists() and not os.path.samestat(path.stat(), of_backup), what="the store's return")
        assert os.path.samestat(path.stat(), own), "the pages had to move, and a kill would have lost some"
    pair.restart(*pair.donors)
    pair.verify()


def test_every_store_loses_both_its_names_in_use_twice(pair):
    pair.load()
    for starts in 2, 3:
        for donor in pair.donors:
            delete_both_names(pair, donor, pair.store(donor))
        wait_until(lambda: all(pair.logs()[donor].count("listens on") == starts for donor in pair.donors)
                   and all(store.second_name(pair.store(donor)).exists() for donor in pair.donors),
                   what="the stores to be copied")
    pair.await_progress()
    pair.restart(*pair.donors)
    pair.verify()


def test_every_store_is_deleted_again_as_soon_as_it_has_been_copied(pair):
    pair.clean_recorder()
    for donor in pair.donors:
        path = pair.store(donor)
        delete_both_names(pair, donor, path)
        deadline = time.monotonic() + 30
        while not path.exists():  # Without a pause, so that it may have no second name yet.
            assert time.monotonic() < deadline
        path.unlink()
        wait_until(lambda: pair.logs()[donor].count("listens on") >= 2 and path.exists())
    pair.verify()


def test_removing_a_stopped_donors_store_frees_its_memory(pair):
    pair.kill("donor0", signal_number=signal.SIGTERM)
    assert pair.store("donor0").stat().st_nlink == 1


@pytest.mark.parametrize("how", ["renamed", "mounted afresh", "mounted over"])
def test_every_store_leaves_its_path_in_use(mount_tmpfs, pair, how):  # noqa: F811
    mounts = [mount_tmpfs(140) for _ in pair.donors]
    move_stores(pair, mounts)
    pair.clean_recorder()
    for donor, tmpfs in zip(pair.donors, mounts):
        if how == "renamed":
            (tmpfs / donor).rename(tmpfs / "elsewhere")
            continue
        if how == "mounted afresh":
            execute(["umount", "--lazy", tmpfs])
        execute(["mount", "-t", "tmpfs", "-o", "size=140M", "none", tmpfs])
    wait_until(lambda: all((tmpfs / donor).exists() for donor, tmpfs in zip(pair.donors, mounts)),
               what="the stores to be back at their paths")
    pair.kill(*pair.donors, signal_number=signal.SIGTERM)
    for donor in pair.donors:
        pair.start_node(donor)
    pair.verify()
    assert [donor["state"] for donor in pair.status_of_all_donors()["donors"]] == ["up"] * 2
    for tmpfs in mounts if how == "mounted over" else []:
        execute(["umount", "--lazy", tmpfs])


def test_a_donor_whose_store_cannot_be_written_back_is_drained(rig):
    rig.recorder()
    other = rig.copy_store("donor1")
    other.replace(rig.store("donor0"))
    rig.wait_for(lambda status: rig.entry(status, "donor0")["state"] == "draining"
                 and rig.entry(status, "donor0")["committed_bytes"] == 0)
    assert "another store has taken its place" in rig.logs()["donor0"]
    rig.kill("donor0", "donor1")
    rig.verify()


def test_that_drain_does_not_outlast_the_donors_process(pair):
    path, hidden = pair.store("donor0"), pair.memory / "hidden"
    os.link(path, hidden)
    pair.copy_store("donor1").replace(path)
    pair.wait_for(lambda status: pair.entry(status, "donor0")["state"] == "draining")
    pair.kill("donor0")
    hidden.replace(path)
    pair.revive("donor0")
    assert pair.node("donor0")["state"] == "up"


def test_that_drain_cannot_be_cancelled(pair):
    pair.copy_store("donor1").replace(pair.store("donor0"))
    pair.wait_for(lambda status: pair.entry(status, "donor0")["state"] == "draining")
    cancelled = pair.cli("drain", "--cancel", "donor0", check=False)
    assert cancelled.returncode != 0 and "its store has left its path" in cancelled.stderr


def keepers_of(donor):
    """The children of that process."""
    lists = read_unless_gone(Path(f"/proc/{donor}/task").glob("*/children"), Path.read_text)
    return [int(pid) for children in lists for pid in children.split()]


def kill_with_its_keeper(rig, donor):
    rig.pause(donor)
    [keeper] = keepers_of(rig.pid(donor))
    os.kill(keeper, signal.SIGKILL)
    rig.kill(donor)
    wait_until(lambda: not process_state(keeper))


def kill_donors_with_nameless_stores(rig, mounts):
    """Returns a program that has pages on them. They are started again, and its host is left paused."""
    move_stores(rig, mounts)
    program = writer(rig, 0, "1 1")
    for donor, tmpfs in zip(rig.donors, mounts):
        delete_both_names(rig, donor, tmpfs / donor)
    wait_until(lambda: all("has left its path" in rig.logs()[donor] for donor in rig.donors))
    rig.pause("host0")  # Or it would make empty copies.
    for donor in rig.donors:
        kill_with_its_keeper(rig, donor)
        rig.revive(donor)
    return program


@pytest.fixture
def managed_pair(pair):
    with ServiceManager(pair.dir / "notify0") as first, ServiceManager(pair.dir / "notify1") as second:
        pair.wrap("donor0", first.prefix)
        pair.wrap("donor1", second.prefix)
        yield pair


def test_under_their_units_nameless_stores_outlast_a_kill_and_then_a_stop(mount_tmpfs, managed_pair):  # noqa: F811
    rig, mounts = managed_pair, [mount_tmpfs(140), mount_tmpfs(140)]
    program = kill_donors_with_nameless_stores(rig, mounts)
    rig.kill(*rig.donors, signal_number=signal.SIGTERM)
    for donor, tmpfs in zip(rig.donors, mounts):
        assert store.holdings(tmpfs / donor)["copies"]
        rig.revive(donor)
    rig.resume("host0")
    assert ask(program, "check") == RIGHT


def test_under_their_units_stores_outlast_a_kill_in_the_moment_of_their_deletion(managed_pair):
    rig = managed_pair
    for donor in rig.donors:
        rig.kill(donor)
        rig.revive(donor)
    rig.await_health()
    program = writer(rig, 0, "1 1")
    for donor in rig.donors:
        rig.pause(donor)
        own = rig.store(donor).stat()
        rig.store(donor).unlink()
        rig.restart(donor)
        wait_until(rig.store(donor).exists)
        assert os.path.samestat(rig.store(donor).stat(), own)
    assert ask(program, "check") == RIGHT


def test_under_its_unit_a_store_that_was_refused_can_be_removed(managed_pair):
    rig = managed_pair
    rig._stop_sampling()  # It would object to a donor that ends by itself.
    rig.kill("donor0")
    rig.revive("donor0")
    rig.kill("donor0")
    refused = rig.store("donor0").stat()
    rig.store("donor0").chmod(0o666)
    rig.start_node("donor0")
    assert rig.await_exit("donor0") == 1
    rig.start_node("donor0", empty=True)
    wait_until(rig.store("donor0").exists)
    assert not os.path.samestat(rig.store("donor0").stat(), refused)
