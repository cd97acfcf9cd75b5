"""A store that cannot be put at its path outlasts its donor's process."""

import os
import shlex
import shutil
import signal
from pathlib import Path

import pytest

import store
from local_cluster import ROOT, execute, process_state, wait_until
from record import PATIENCE
from repair.test_room_for_repair import mount_tmpfs, move_stores
from runs import ask
from service_manager import ServiceManager
from stores.test_damage_in_use import delete_both_names, keepers_of, kill_with_its_keeper, pair
from stores.test_misplaced_pages import RIGHT, writer

__all__ = ["mount_tmpfs", "pair"]


@pytest.fixture
def stranded(mount_tmpfs, pair):
    """Both stores have no name, and no room for a copy. The host is paused, or it would make empty copies."""
    pair.paths = {donor: mount_tmpfs(140) / donor for donor in pair.donors}
    move_stores(pair, [path.parent for path in pair.paths.values()])
    pair.program = writer(pair, 0, "1 1")
    for donor, path in pair.paths.items():
        delete_both_names(pair, donor, path)
    wait_until(lambda: all("has left its path" in pair.logs()[donor] for donor in pair.donors))
    pair.pause("host0")
    return pair


def check_program(rig):
    for donor in rig.donors:
        rig.revive(donor)
    rig.resume("host0")
    answer = ask(rig.program, "check")
    assert answer == RIGHT, f"the program lost its pages: {answer}"


def test_donors_are_killed_twice_and_then_stopped(stranded):
    keepers = [keeper for donor in stranded.donors for keeper in keepers_of(stranded.pid(donor))]
    for _ in range(2):
        stranded.kill(*stranded.donors)
        for donor in stranded.donors:
            stranded.revive(donor)
    stranded.kill(*stranded.donors, signal_number=signal.SIGTERM)
    check_program(stranded)
    assert len(keepers) == 2
    wait_until(lambda: not any(map(process_state, keepers)), what="the keepers to end")


def test_a_kill_is_followed_by_a_bad_setting(stranded):
    stranded.kill(*stranded.donors)
    for donor in stranded.donors:
        assert execute(stranded.command_of(donor, size="much"), check=False).returncode == 2
    check_program(stranded)


def test_a_keeper_that_ends_is_replaced(stranded):
    for donor in map(stranded.pid, stranded.donors):
        [first] = keepers_of(donor)
        os.kill(first, signal.SIGTERM)
        wait_until(lambda: [pid for pid in set(keepers_of(donor)) - {first}
                            if Path(f"/proc/{pid}/comm").read_text().startswith("keeper-")])
    stranded.kill(*stranded.donors)
    check_program(stranded)


def tamper_with_writes(rig, donor, how):
    pid = rig.pid(donor)
    rig.spawn(["strace", "--output=/dev/null", "--trace=pwrite64", f"--inject=pwrite64:{how}", f"--attach={pid}"])
    wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text())


def test_donors_are_killed_while_their_moves_wait_for_room(stranded):
    for donor in stranded.donors:
        tamper_with_writes(stranded, donor, "error=ENOSPC:when=9+")
        stranded.daemon(donor).terminate()
        wait_until(lambda: "goes on once" in stranded.logs()[donor])
        stranded.kill(donor)
    check_program(stranded)


@pytest.mark.parametrize("write", [1, 2, 9])
def test_donors_are_killed_while_they_move_their_stores(stranded, write):
    for donor, path in stranded.paths.items():
        tamper_with_writes(stranded, donor, f"signal=KILL:when={write}")
        daemon = stranded.daemon(donor)
        stranded.kill(donor, signal_number=signal.SIGTERM)
        assert daemon.returncode == -signal.SIGKILL and path.exists()
    check_program(stranded)


def serve_past_a_keeper(rig, at_the_path):
    """A donor overlooks a keeper if it is of 0.6.1, or as here if its path is written in another way."""
    path = rig.paths["donor0"]
    [keeper] = keepers_of(rig.pid("donor0"))
    rig.kill("donor0")
    execute(["mount", "-o", "remount,size=280M", path.parent])
    if at_the_path == "a copy":
        execute(["cp", f"/proc/{keeper}/fd/0", path])
    rig.configure("donor0", store=f"{path.parent}/./{path.name}")
    rig.revive("donor0")
    rig.resume("host0")
    assert ask(rig.program, "2 1") == RIGHT
    rig.await_two_copies()
    rig.kill("donor0")
    kill_with_its_keeper(rig, "donor1")
    rig.configure("donor0", store=path)
    return path, keeper


@pytest.mark.parametrize("date", ["right", "set back"])
@pytest.mark.parametrize("at_the_path", ["nothing", "a copy"])
def test_a_keepers_store_does_not_take_the_place_of_one_that_has_served_since(stranded, at_the_path, date):
    path, keeper = serve_past_a_keeper(stranded, at_the_path)
    if date == "set back":
        os.utime(path, (0, 0))
    check = execute([*stranded.command_of("donor0"), "--check-config"], check=False)
    assert check.returncode == 2 and f"process {keeper} holds it" in check.stderr
    assert execute(stranded.command_of("donor0"), check=False).returncode == 1
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not process_state(keeper))
    stranded.revive("donor0")
    stranded.revive("donor1")
    assert ask(stranded.program, "check") == RIGHT


def test_a_keepers_store_does_not_take_the_place_of_a_later_one_that_systemd_holds(stranded):
    with ServiceManager(stranded.dir / "notify") as manager:
        stranded.wrap("donor0", manager.prefix)
        path, _ = serve_past_a_keeper(stranded, "nothing")
        present = store.identity(path)
        path.unlink()
        store.second_name(path).unlink()
        stranded.revive("donor0")
        assert int(stranded.report_of("donor0")["identity"], 16) == present
        stranded.revive("donor1")
        assert ask(stranded.program, "check") == RIGHT


@pytest.mark.parametrize("dates", [["--archive"], []], ids=["with its date", "dated now"])
def test_a_backup_at_the_path_does_not_take_the_place_of_a_keepers_store(stranded, dates):
    path = stranded.paths["donor0"]
    [keeper] = keepers_of(stranded.pid("donor0"))
    execute(["cp", f"/proc/{keeper}/fd/0", stranded.memory / "backup"])
    stranded.resume("host0")
    assert ask(stranded.program, "2 1") == RIGHT
    stranded.pause("host0")
    stranded.kill("donor0")
    kill_with_its_keeper(stranded, "donor1")
    execute(["mount", "-o", "remount,size=280M", path.parent])
    execute(["cp", *dates, stranded.memory / "backup", path])
    check_program(stranded)


def test_a_store_that_was_replaced_and_then_drained_gives_way(make_rig):
    rig = make_rig(donors=3, donor_mib=128)
    program = writer(rig, 0, "1 1")
    spare = rig.add_donor(128)
    rig.await_health()
    identity = rig.report_of(spare)["identity"]
    rig.kill(spare, signal_number=signal.SIGTERM)
    rig.store(spare).replace(rig.store("donor0"))
    wait_until(lambda: "another store has taken its place" in rig.logs()["donor0"])
    [keeper] = keepers_of(rig.pid("donor0"))
    wait_until(lambda: not store.holdings(Path(f"/proc/{keeper}/fd/0"))["copies"], PATIENCE, what="the drain")
    rig.kill("donor0", signal_number=signal.SIGTERM)
    rig.revive("donor0")
    assert rig.report_of("donor0")["identity"] == identity
    wait_until(lambda: not process_state(keeper), what="the keeper to end")
    assert ask(program, "check") == RIGHT


def test_a_drain_outlasts_the_one_that_a_donor_began_by_itself(mount_tmpfs, make_rig):
    rig, tmpfs = make_rig(donors=4, donor_mib=128), mount_tmpfs(140)
    rig.configure("donor0", store=tmpfs / "store")
    rig.restart("donor0")
    rig.await_health()
    delete_both_names(rig, "donor0", tmpfs / "store")
    rig.wait_for(lambda status: rig.entry(status, "donor0")["state"] == "draining")
    assert "may be stopped" in rig.cli("drain", "donor0").stdout
    rig.kill("donor0", signal_number=signal.SIGTERM)
    rig.revive("donor0")
    assert rig.report_of("donor0")["state"] == "draining"


def test_another_user_cannot_pose_as_a_keeper(stranded):
    """It offers a descriptor of the kind that needs no permission."""
    [keeper] = keepers_of(stranded.pid("donor0"))
    impostor = shutil.copy("/bin/sleep", stranded.dir / Path(f"/proc/{keeper}/comm").read_text().strip())
    backup = shutil.copy(f"/proc/{keeper}/fd/0", stranded.memory / "backup")
    kill_with_its_keeper(stranded, "donor0")
    with open(os.open(backup, os.O_PATH), "rb", buffering=0) as offer:
        stranded.spawn([impostor, "1000"], stdin=offer, user="nobody")
    stranded.revive("donor0")
    assert not store.holdings(stranded.paths["donor0"])["copies"]


def test_a_unit_whose_store_systemd_holds_does_not_stay_down_for_a_bad_setting(pair):
    """After status 2 it would close the store, which may have been deleted just before the kill."""
    with ServiceManager(pair.dir / "notify") as manager:
        pair.wrap("donor0", manager.prefix)
        mistaken = pair.command_of("donor0", size="much")
        for stop, status in (signal.SIGKILL, 2), (signal.SIGKILL, 1), (signal.SIGTERM, 2):
            pair.kill("donor0", signal_number=stop)
            assert execute(mistaken, check=False).returncode == status
            pair.revive("donor0")


@pytest.mark.guest("6.12")
def test_under_systemd_itself_a_store_outlasts_a_kill_a_bad_setting_and_a_stop(mount_tmpfs, make_rig, monkeypatch):
    rig, path = make_rig(donors=2, donor_mib=16, polling_cores=0), mount_tmpfs(24) / "store"
    rig.kill("donor0")
    script, unit = rig.dir / "donor.sh", Path("/run/user/0/systemd/user/donor.service")
    unit.parent.mkdir(parents=True)
    Path("/run/systemd/system").mkdir(parents=True)
    shipped = (ROOT / "packaging/systemd/farfence-donor.service").read_text()
    unit.write_text(shipped.replace("ExecStart=farfence donor", f"ExecStart=/bin/sh {script}"))
    monkeypatch.setenv("XDG_RUNTIME_DIR", "/run/user/0")
    rig.spawn(["/lib/systemd/systemd", "--user"])
    wait_until(Path("/run/user/0/systemd/private").exists)

    def systemctl(*words):
        return execute(["systemctl", "--user", *words, "donor"]).stdout

    def configure(size):
        script.write_text("exec " + shlex.join(map(str, rig.command_of("donor0", store=path, size=size))))

    configure("16M")
    systemctl("start")
    before = rig.report_of("donor0")
    os.kill(before["pid"], signal.SIGSTOP)
    wait_until(lambda: process_state(before["pid"]) == "T")
    store.second_name(path).unlink()
    path.unlink()
    os.kill(before["pid"], signal.SIGCONT)
    rig.wait_for(lambda status: rig.entry(status, "donor0")["state"] == "draining")
    configure("much")
    os.kill(before["pid"], signal.SIGKILL)
    wait_until(lambda: int(systemctl("show", "--value", "--property=NRestarts")) >= 2, what="the unit to keep trying")
    systemctl("stop")
    configure("16M")
    systemctl("start")
    assert rig.report_of("donor0")["identity"] == before["identity"]
    systemctl("stop")


@pytest.mark.known_bug("nameless-stores-die-with-their-donors", shows="lost its pages")
def test_donors_are_killed_together_with_their_keepers(stranded):
    for donor in stranded.donors:
        kill_with_its_keeper(stranded, donor)
        stranded.revive(donor)
    assert any(store.holdings(path)["copies"] for path in stranded.paths.values()), "the program lost its pages"
    stranded.resume("host0")
    assert ask(stranded.program, "check") == RIGHT
