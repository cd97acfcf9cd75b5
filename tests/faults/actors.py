"""Programs that act out short scripts. clients/actor.cpp lists the steps."""

import contextlib
import os
import select
import shutil
import signal
import time

from local_cluster import MiB, process_state, wait_until
from record import CLIENTS, PATIENCE, resident_bytes
from runs import next_line
from users import NOBODY, as_nobody

ACTOR = CLIENTS / "actor"
BLOCK = 1024  # As a stride, it uses one page of each 4 MiB. That takes as much room as using all, and is quick.
FLUSH = "protect 1; protect 3"  # Sends all changes out.


class Actor:
    """A run of one program, which has acted out `scripts`. It attaches late, as by default, unless told otherwise."""

    def __init__(self, rig, name, *scripts, cgroup=None, nobody=False, under=(), **terms):
        self.name = name
        terms = {"name": name, "attach": None, **terms}
        argv = [*as_nobody(rig, **terms), rig.dir / ACTOR.name] if nobody else [*rig.prefix(**terms), ACTOR]
        if nobody and not argv[-1].exists():
            shutil.copy(ACTOR, rig.dir)
        self.process = rig.spawn([*under, *argv], preexec_fn=cgroup and cgroup.enter, **(NOBODY if nobody else {}))
        self.pid = self.process.pid
        self.do(*scripts)

    def tell(self, script):
        with contextlib.suppress(BrokenPipeError):  # The answer will say how it ended.
            os.write(self.process.stdin.fileno(), f"{script}\n".encode())

    def answer(self, patience=PATIENCE):
        """A number, or else what went wrong."""
        if not select.select([self.process.stdout], [], [], patience)[0]:
            return "no answer"
        line = next_line(self.process)
        return int(line) if line.isdigit() else line

    def ask(self, script, patience=PATIENCE):
        self.tell(script)
        return self.answer(patience)

    def do(self, *scripts):
        """Each must succeed. Returns the last answer."""
        answer = None
        for script in scripts:
            answer = self.ask(script)
            assert isinstance(answer, int), f"{self.name}, told to {script}: {answer}"
        return answer

    def detach(self):
        self.pid = self.do("detach")
        self.process.wait(PATIENCE)

    def stop(self):
        os.kill(self.pid, signal.SIGSTOP)
        wait_until(lambda: process_state(self.pid) == "T")

    def kill(self):
        """With its children."""
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait(PATIENCE)

    def mib(self):
        resident = resident_bytes(self.pid)
        assert resident or process_state(self.pid), f"{self.name} has ended"
        return resident / MiB


class Service(Actor):
    def __init__(self, *words, **terms):
        super().__init__(*words, **{"class": "latency"}, **terms)


def fill_donors(rig):
    """Starts a run that takes all the room that is not reserved."""
    return Service(rig, "hoarder", "hoard")


def assert_no_stall(actors, seconds, what="an access"):
    """For so long, no round of their loops takes a second."""
    end = time.monotonic() + seconds
    while True:
        longest = max(actor.do("longest-ms") for actor in actors)
        assert longest < 1000, f"{what} waited {longest} ms"
        if time.monotonic() >= end:
            return
        time.sleep(0.2)
