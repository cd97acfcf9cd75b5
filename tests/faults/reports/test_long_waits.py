"""Status is never OK while an access or a call has waited for five seconds, whatever the cause."""

import contextlib
import ctypes
import os
import re
import signal
import sys
import time
from pathlib import Path

import pytest

from actors import Actor
from cgroups import Cgroup, made_or_skipped
from fleets import await_write_backs
from local_cluster import MiB, wait_until
from record import CLIENTS, PATIENCE

TOUCHER = """
import ctypes, mmap, sys, threading, time
ballast = [mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE) for _ in range(int(sys.argv[1]) // 32)]
one, others = (mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE) for _ in range(2))
page = ctypes.addressof(ctypes.c_char.from_buffer(one))
def fault_on():
    while True:
        for offset in range(0, len(others), 1 << 16):
            others[offset] = 1
            time.sleep(0.01)
threading.Thread(target=fault_on, daemon=True).start()
print(page, flush=True)
input()
ctypes.memset(page, 1, 1)  # Unlike an assignment, it lets the other thread run.
"""
SLEEPING_CALLS = ["7", "219", "232", "271"]  # poll, restart_syscall, epoll_wait and ppoll.
ptrace, SEIZE, INTERRUPT, DETACH, ANY_TASK = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17, 0x40000000


def stop_in_its_sleep(task, name, stack, calls=SLEEPING_CALLS):
    """A thread that is stopped at work may hold a lock. Returns whether it has that name, and has not ended."""
    thread = int(task.name)
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while (task / "comm").read_text().strip() == name and ptrace(SEIZE, thread, None, None) == 0:
            ptrace(INTERRUPT, thread, None, None)
            os.waitpid(thread, ANY_TASK)
            if (task / "syscall").read_text().split()[0] in calls:
                return stack.callback(ptrace, DETACH, thread, None, None)
            ptrace(DETACH, thread, None, None)
            time.sleep(0.01)
    return False


@contextlib.contextmanager
def frozen(rig, pool):
    """Stops the host daemon's threads of one pool, and the one that would replace them.

    That is a hang, which its supervisor would end before any wait is long. So that is paused meanwhile.
    """
    pid, supervisor = rig.pid("host0"), rig.supervisor("host0")
    with contextlib.ExitStack() as stack:
        os.kill(supervisor, signal.SIGSTOP)
        stack.callback(os.kill, supervisor, signal.SIGCONT)
        for name in "standby", pool:
            tasks = Path(f"/proc/{pid}/task")
            wait_until(lambda: any([stop_in_its_sleep(task, name, stack) for task in tasks.iterdir()]))
        yield


def long_wait_in(status):
    return next((problem["what"] for problem in status["problems"] if problem["code"] == "LONG_WAIT"), None)


def await_long_wait(rig):
    """Returns what status says of it."""
    status = rig.wait_for(long_wait_in, 5)
    assert status["health"] != "ok"
    return long_wait_in(status)


def await_long_wait_of(rig, pid):
    """The same, with the five seconds counted from the last fault that the kernel saw the process finish."""
    first_seen = {}

    def reported():
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
        still_for = time.monotonic() - first_seen.setdefault((fields[7], fields[9]), time.monotonic())
        status = rig.status()
        assert status["health"] != "ok" if long_wait_in(status) else still_for < 5
        return long_wait_in(status)

    return wait_until(reported, PATIENCE)


def has_unread_fault(pid):
    """By the kernel's account of a daemon's userfaultfds."""
    for descriptor in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if re.search(r"^pending:\s*[1-9]", descriptor.read_text(), re.MULTILINE):
                return True
    return False


def await_calm(rig):
    rig.wait_for(lambda status: status["health"] == "ok")


def start_paused(rig, statement):
    """A program that carries out the statement once it is given a line."""
    program = rig.start([sys.executable, "-c", f"import mmap, os; print(flush=True); input(); {statement}"], name="own")
    program.stdout.readline()
    wait_until(lambda: "pipe_read" in Path(f"/proc/{program.pid}/wchan").read_text(), what="it to wait for its line")
    return program


@pytest.mark.parametrize("run_class, pool, waits_for", [
    ("latency", "urgent", "fault"), ("latency", "bulk-service", "frame"),
    ("batch", "urgent-batch", "fault"), ("batch", "bulk", "frame|donor")])
@pytest.mark.timed
def test_status_is_not_ok_while_a_program_waits_for_a_cause_that_nothing_else_sees(rig, run_class, pool, waits_for):
    """If a batch program seems to scan, its faults move to the bulk pool, and nobody reads them."""
    recorder = rig.recorder(roles="w", run_class=run_class)
    await_write_backs(rig, recorder.name)
    with frozen(rig, pool):
        recorder.do("work")
        what = await_long_wait_of(rig, recorder.process.pid)
        if pool == "bulk" and has_unread_fault(rig.pid("host0")):
            waits_for = "the host daemon to serve a fault"
        assert "recorder on host0 has waited" in what and re.search(waits_for, what)
    recorder.await_progress()
    await_calm(rig)
    rig.verify()


def test_a_frozen_program_waits_for_nothing(rig):
    with made_or_skipped(Cgroup, "freezer") as cgroup:
        job = Actor(rig, "job", "fill 16", cgroup=cgroup)
        try:
            with frozen(rig, "bulk"):
                job.tell("take 64")
                rig.wait_for(long_wait_in)
                (cgroup.path / "freezer.state").write_text("FROZEN")
                assert not long_wait_in(rig.status())
        finally:
            (cgroup.path / "freezer.state").write_text("THAWED")
            job.kill()


@pytest.mark.timed
def test_status_is_not_ok_while_a_call_waits(rig):
    caller = start_paused(rig, "mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)")
    with frozen(rig, "bulk"):
        print(file=caller.stdin, flush=True)
        assert "allocation" in await_long_wait(rig)
    assert caller.wait() == 0


@pytest.mark.at_once
@pytest.mark.timed
def test_status_is_not_ok_while_a_fork_waits_for_its_child(rig):
    parent = start_paused(rig, "os.fork() and os.wait()")
    with frozen(rig, "tender"):
        print(file=parent.stdin, flush=True)
        assert "for a fork" in await_long_wait(rig)
    assert parent.wait() == 0
    await_calm(rig)


@pytest.mark.at_once
@pytest.mark.timed
def test_status_is_not_ok_while_the_door_takes_nobody_in(rig):
    with frozen(rig, "door"):
        program = rig.start(["true"])
        assert "a program on host0 has waited" in await_long_wait(rig)
    assert program.wait() == 0
    await_calm(rig)


@pytest.mark.at_once
@pytest.mark.timed
def test_status_is_not_ok_while_a_program_waits_for_its_reservation(make_rig):
    """Its neighbour's changed pages must leave first, over a slow link."""
    rig = make_rig(link="100Mbit", cache="64M")
    rig.recorder(roles="w", size=44 * MiB, limit=0)
    program = rig.start(["true"], name="service", reserve="56M")
    what = await_long_wait(rig)
    assert "service on host0 has waited" in what and "to attach" in what
    assert program.wait() == 0
    await_calm(rig)


def test_status_is_not_ok_while_the_socket_is_gone(rig):
    rig.socket().unlink()
    assert "socket has been removed" in str(rig.status()["problems"])


@pytest.fixture
def spoil(rig, monkeypatch, tmp_path):
    """Starts a program, of whose threads one then faults in vain. See clients/spoiled_mapping.cpp."""
    order = tmp_path / "order"

    def restart_host():
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(CLIENTS / "libspoiled_mapping.so"))
            patch.setenv("SPOIL_MAPPING", str(order))
            rig.restart("host0")

    @contextlib.contextmanager
    def spoiled(how, ballast_mib=0):
        restart_host()
        rig.await_health()
        program = rig.start([sys.executable, "-c", TOUCHER, ballast_mib], limit="8M")
        order.write_text(f"{how} {program.stdout.readline()}")
        print(file=program.stdin, flush=True)
        yield restart_host
        order.unlink()
        program.send_signal(signal.SIGSTOP)  # Its threads then try their accesses again.
        program.send_signal(signal.SIGCONT)
        assert program.wait() == 0

    return spoiled


@pytest.mark.parametrize("ballast_mib", [0, 256], ids=["one stripe", "many stripes"])
@pytest.mark.timed
def test_status_is_not_ok_while_one_thread_is_never_woken(rig, spoil, ballast_mib):
    with spoil("forget", ballast_mib):
        assert "a fault that is served and does not end" in await_long_wait(rig)


@pytest.mark.timed
def test_status_is_not_ok_while_one_fault_recurs_and_a_restart_does_not_hide_how_long(rig, spoil):
    with spoil("refuse") as restart_host:
        assert "a fault that is served and does not end" in await_long_wait(rig)
        restarted = time.monotonic()
        restart_host()
        wait_until(lambda: any(partition["longest_wait_seconds"] > time.monotonic() - restarted + 2
                               for partition in rig.partitions()))


@pytest.mark.at_once
def test_a_thread_that_faults_on_one_page_time_and_again_waits_for_nothing(rig):
    program = ("import mmap; page = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE); print(flush=True)\n"
               "while True: page[0] = 1; page.madvise(mmap.MADV_DONTNEED)")
    rig.start([sys.executable, "-c", program]).stdout.readline()
    time.sleep(2)
    assert rig.partitions()[0]["waits_for"] != "a fault that is served and does not end"
