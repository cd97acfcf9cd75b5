"""Status is never OK while an access or a call has waited for five seconds, whatever the cause."""

import contextlib
import ctypes
import os
import sys
import time
from pathlib import Path

import pytest

from test_ailing import problem


@contextlib.contextmanager
def frozen(pid, pool):
    """Stops a daemon's threads of one pool, and the one that would replace them."""
    ptrace, seize, interrupt, detach, any_task = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17, 0x40000000
    threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
               if (task / "comm").read_text().strip() in (pool, "standby")]
    assert threads
    for thread in threads:
        assert ptrace(seize, thread, None, None) == 0 and ptrace(interrupt, thread, None, None) == 0
        os.waitpid(thread, any_task)
    try:
        yield
    finally:
        for thread in threads:
            ptrace(detach, thread, None, None)


@pytest.mark.parametrize("pool", ["urgent", "bulk"])
def test_status_is_not_ok_while_a_program_waits_for_a_cause_that_nothing_else_sees(rig, pool):
    recorder = rig.recorder(roles="w")
    time.sleep(0.5)  # So that the threads are asleep, and hold no lock.
    with frozen(rig.pid("host0"), pool):
        recorder.do("work")
        status = rig.wait_for(lambda status: status["health"] != "ok", 5)
        assert "recorder on host0 has waited" in problem(status, "LONG_WAIT")
    recorder.await_progress()
    rig.wait_for(lambda status: status["health"] == "ok")
    rig.verify()


def test_status_is_not_ok_while_a_call_waits(rig):
    program = "import mmap; print(flush=True); input(); mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)"
    caller = rig.start([sys.executable, "-c", program])
    caller.stdout.readline()
    time.sleep(0.5)
    with frozen(rig.pid("host0"), "bulk"):
        print(file=caller.stdin, flush=True)
        assert "allocation" in problem(rig.wait_for(lambda status: status["health"] != "ok", 5), "LONG_WAIT")
    assert caller.wait() == 0
