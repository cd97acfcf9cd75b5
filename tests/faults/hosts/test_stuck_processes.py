"""A process that waits in the kernel, with the lock of its address space, holds up no other."""

import os
import signal
from pathlib import Path

import pytest

from local_cluster import execute, of_each_thread, wait_until
from record import CLIENTS, PATIENCE
from runs import ask, next_line, shell, start_host, tell
from service_manager import ServiceManager

pytestmark = [pytest.mark.guest("6.18", modules=["ext4"]), pytest.mark.at_once]
alone_or_not = pytest.mark.parametrize("no_successor", [True, False], ids=["alone", "with a successor"])


def states_of(pid):
    return [stat.rpartition(")")[2].split()[0] for stat in of_each_thread(pid, "stat").values()]


def is_in(pid, function):
    return any(function in stack for stack in of_each_thread(pid, "stack").values())


def wait_in(process, function, pid=None):
    tell(process, "")
    wait_until(lambda: is_in(pid or process.pid, function), 60, function)


def mount_disk():
    execute(["sh", "-ec", "mkfs.ext4 -q -E nodiscard -O ^has_journal /dev/vda 1M;"
                          "mount /dev/vda /mnt; truncate --size=4K /mnt/file"])


def is_served(forker):
    return ask(forker, "/bin/echo served") == "served"


@alone_or_not
def test_stuck_processes_hold_up_no_fork_command_or_restart(make_rig, no_successor):
    mount_disk()
    rig = make_rig(donors=2, cache="32M", no_successor=no_successor)
    forker = shell(rig, "forker")
    stuck = [CLIENTS / "stuck", "/mnt/file"]
    bystander, idle, writing = rig.spawn(stuck), rig.start(stuck, limit="1M"), rig.start(stuck, limit="1M")
    assert [next_line(process) for process in (bystander, idle, writing)] == ["ready"] * 3
    execute(["fsfreeze", "--freeze", "/mnt"])
    try:
        for process in bystander, idle, writing:
            wait_in(process, "page_mkwrite")
            wait_in(process, "mprotect")

        rig.run(["true"], name="brief", attach="late")
        assert is_served(forker)
        wait_until(lambda: len(list(rig.memory.glob("host0.state/run-*"))) == 3, what="the brief run to end")
        assert "forker" in rig.cli("top", timeout=25).stdout

        tell(writing, "")
        old = rig.pid("host0")
        wait_until(lambda: is_in(old, "mwriteprotect"))
        if not no_successor:
            rig.expect_takeover("host0")
        os.kill(old, signal.SIGKILL)
        wait_until(lambda: sorted(states_of(old)) == ["D", "Z"])
        if no_successor:
            assert start_host(rig) is None, rig.logs()["host0"].splitlines()[-1]
        else:
            wait_until(lambda: rig.logs()["host0"].count("listens on") == 2, PATIENCE, what="the successor to serve")
        assert is_served(forker)
        rig.wait_for(lambda status: {idle.pid, writing.pid} <= {
            each["pid"] for each in rig.entry(status, "host0")["partitions"]})
        assert Path(f"/proc/{old}").exists()
    finally:
        execute(["fsfreeze", "--unfreeze", "/mnt"])
    assert next_line(writing) == ask(idle, "") == "right"


@pytest.mark.guest("6.12", modules=["ext4"])  # Later kernels list its mappings without that lock.
def test_a_stuck_program_stops_a_first_start_only_of_its_own_host(make_rig):
    mount_disk()
    rig = make_rig(donors=2, cache="32M")
    rig._stop_sampling()
    program = rig.start([CLIENTS / "stuck", "/mnt/file"], limit="1M")
    assert next_line(program) == "ready"
    execute(["fsfreeze", "--freeze", "/mnt"])
    try:
        wait_in(program, "page_mkwrite")
        wait_in(program, "mprotect")

        def check_first_start(**changes):
            words = rig.command_of("host0", state_dir=rig.memory / "new", socket=rig.socket(1), **changes)
            return execute([*words, "--check-config"], check=False).stderr

        assert "running program" not in check_first_start(identity_dir=rig.dir / "another")
        assert f"such as pid {program.pid}" in check_first_start()
    finally:
        execute(["fsfreeze", "--unfreeze", "/mnt"])
    assert ask(program, "") == "right"


@alone_or_not
def test_a_worker_that_is_stuck_with_its_partitions_lock_silences_neither_status_nor_the_watchdog(make_rig,
                                                                                                  no_successor):
    mount_disk()
    rig = make_rig(donors=2, cache="64M")
    rig._stop_sampling()  # The guest is too slow for that.
    with ServiceManager(rig.memory / "notify") as manager:
        rig.wrap("host0", manager.prefix)
        rig.kill("host0")
        assert start_host(rig, no_successor=no_successor) is None
        # With the reservation, few of the child's pages are chosen to leave, if any.
        parent = rig.start([CLIENTS / "stuck", "/mnt/file", "in a child"], name="stuck", reserve="32M")
        assert next_line(parent) == "ready"
        child = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
        execute(["fsfreeze", "--freeze", "/mnt"])
        try:
            wait_in(parent, "page_mkwrite", child)
            wait_in(parent, "mprotect", child)
            wait_in(parent, "mwriteprotect", rig.pid("host0"))
            wait_until(lambda: child in [each["pid"] for each in rig.node("host0").get("partitions", [])
                                         if each["single_copy_bytes"] and not each["donor_sets"]],
                       what="status to list it, and to count none of its copies")
            reports = manager.watchdog_reports
            wait_until(lambda: manager.watchdog_reports > reports, what="a report to the watchdog")
        finally:
            execute(["fsfreeze", "--unfreeze", "/mnt"])
        assert next_line(parent) == "right"
        rig.await_health()
