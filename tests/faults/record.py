#!/usr/bin/python3
"""Runs two recording clients on a host daemon, and samples status and resident sizes, for check.py to judge.

Make the faults yourself meanwhile, and end them before the time is up. Words after "--" go to `farfence status`;
without them, status is not sampled.
"""

import argparse
import json
import os
import random
import re
import select
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import history  # noqa: E402
from local_cluster import BUILD, FARFENCE, MiB, farfence, flags, wait_until  # noqa: E402

CLIENTS = BUILD / "tests" / "faults"
PATIENCE = 60
ROLES = "rbwslafpxvhjkeoidun"
MAPPING = re.compile(rb"(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?\nPrivate_Dirty: +(\d+) kB.*?\nAnonymous: +(\d+) kB"
                     rb".*?\nVmFlags:([^\n]*)")


def anonymous_bytes(pid):
    """The kernel's counter, with local memory. Unlike a walk, it cannot count a frame twice as a scan moves on."""
    counted = re.search(rb"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_bytes())
    return 1024 * int(counted[1]) if counted else 0


def mappings_of(pid):
    """For each: whether it is under userfaultfd, its anonymous bytes, and the changed ones that no relative shares.

    The kernel shows a range again if mappings merge while they are read. Such a reading is repeated.
    """
    for _ in range(20):
        found = MAPPING.findall(Path(f"/proc/{pid}/smaps").read_bytes())
        if all(int(one[1], 16) <= int(following[0], 16) for one, following in zip(found, found[1:])):
            break
    return [(b" um " in flags, 1024 * int(anonymous), 1024 * int(own)) for _, _, own, anonymous, flags in found]


def unshared_bytes(pid):
    return sum(own for is_far, _, own in mappings_of(pid) if is_far)


def resident_bytes(pid):
    """What the kernel has mapped in the process's ranges that are under userfaultfd.

    A walk of the page tables misses a page that arrives behind it as another leaves ahead of it. The kernel's counter
    is quicker, but includes local memory, and may lag. So this is the greater of the two.
    """
    sums = {True: 0, False: 0}
    for is_far, anonymous, _ in mappings_of(pid):
        sums[is_far] += anonymous
    return max(sums[True], anonymous_bytes(pid) - sums[False])


def confirmed_resident_bytes(pid, least):
    """A reading is not atomic, and the longer it takes, the lower it can be.

    So less than `least` must show in every reading until two have been quick, or twenty have been made.
    """
    quick = 0
    for _ in range(20):
        began = time.monotonic()
        resident = resident_bytes(pid)
        quick += time.monotonic() - began < 0.02
        if resident >= least or quick == 2:
            break
    return resident


class Sampler(threading.Thread):
    """Writes what sample() gives to a file of JSON lines, at each interval and once more when it is stopped."""

    def __init__(self, path, interval, sample):
        super().__init__(daemon=True)
        self._path, self._interval, self._sample = path, interval, sample
        self._stopping = threading.Event()
        self._failure = None
        self.start()

    def run(self):
        try:
            with open(self._path, "a", buffering=1) as file:
                last = False
                while not last:
                    last, began = self._stopping.is_set(), time.monotonic()
                    print(json.dumps({**self._sample(), "time": began}), file=file)
                    self._stopping.wait(began + self._interval - time.monotonic())
        except Exception as failure:
            self._failure = failure

    def stop(self):
        self._stopping.set()
        self.join()
        if self._failure:
            raise self._failure


def await_ok(process, what):
    assert select.select([process.stdout], [], [], PATIENCE)[0], f"waited {PATIENCE} s in vain for {what}"
    assert process.stdout.readline() == "ok\n", f"exit status {process.wait()} instead of {what}"


class Recorder:
    """A recording client, which is at rest once it has filled its memory. clients/worker.h explains `roles`.

    It uses libfarfence, or with plain=True is an unmodified program under `farfence run`. With `piece`, it allocates
    that much at a time until it has `size` or is refused. `wrapper` starts a plain one inside the run.
    One that will be told to seal or clean must say so with `seals`.
    """

    def __init__(self, record, socket, name, seed, *, spawn=subprocess.Popen, plain=False, roles="rws", size=32 * MiB,
                 piece=None, reserve=0, limit=0, commit_limit=0, run_class=None, wrapper=(), seals=False, copies=None,
                 commit=None, look_ahead=False, wait=None, skip_unchanged=False):
        self.name, self.piece = name, piece or size
        self.dir = Path(record) / f"{name}-{seed}"
        self.dir.mkdir(parents=True)
        self._terms = {}
        self.note_terms(killed=False, copies=copies or 2)
        self._sampler = self._tracer = None
        self._spawn = spawn
        work = [f"{self.dir}/", roles, self.piece, size // self.piece, seed]
        if plain:
            terms = flags(socket=socket, name=name, reserve=reserve, limit=limit or None,
                          commit_limit=commit_limit or None, copies=copies, commit=commit, look_ahead=look_ahead,
                          wait=wait, skip_unchanged=skip_unchanged, **{"class": run_class})
            argv = [FARFENCE, "run", *terms, "--", *wrapper, CLIENTS / "recorder_plain", *work]
        else:
            argv = [CLIENTS / "recorder_library", *work, socket, name, reserve, limit, commit_limit,
                    [None, "latency", "batch"].index(run_class), copies or 0]
            if seals or set("fmpxvjkedn") & set(roles):  # These fork, or make memory calls of their own.
                argv = [FARFENCE, "run", "--heap=local", f"--socket={socket}", "--", *argv]
        self.process = spawn(list(map(str, argv)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        await_ok(self.process, f"{name} to fill its memory")
        if 0 < reserve <= size and not set("mpxvjkd") & set(roles):  # Those roles discard and protect their own pages.
            self.watch_reservation(reserve)

    def note_terms(self, **terms):
        self._terms.update(terms)
        (self.dir / "terms.json").write_text(json.dumps(self._terms))

    def resident_bytes(self):
        return resident_bytes(self.process.pid)

    def watch_reservation(self, reserved, frees=False):
        def sample():
            resident = confirmed_resident_bytes(self.process.pid, reserved)
            return {"reserved_bytes": reserved, "frees": frees, "events": frees and int(self.progress().sum()),
                    "resident_bytes": resident}

        self.stop_watching()
        self._sampler = Sampler(self.dir / "resident.jsonl", 0.005, sample)

    def watch_evictions(self, reserved):
        """For a recorder that frees its own pages. A sample cannot tell those from evicted ones, but this can."""
        self.note_terms(reserved_bytes=reserved)
        argv = [Path(__file__).with_name("evictions.py"), self.process.pid, self.dir / "evictions.jsonl"]
        self._tracer = self._spawn(list(map(str, argv)), stdout=subprocess.PIPE, text=True)
        await_ok(self._tracer, f"{self.name}'s evictor to be traced")
        self.watch_reservation(reserved, frees=True)

    def stop_watching(self):
        sampler, self._sampler = self._sampler, None
        if sampler:
            sampler.stop()

    def tell(self, command):
        """Gives the command: work, rest, sweep, clean or seal. Does not wait for it to be obeyed."""
        print(command, file=self.process.stdin, flush=True)

    def do(self, command):
        self.tell(command)
        await_ok(self.process, f"{self.name} to {command}")
        return self

    def finish(self):
        """Has it read everything back and exit."""
        self.stop_watching()
        self.process.stdin.close()
        assert self.process.wait(PATIENCE) == 0, f"{self.name} ended with status {self.process.returncode}"
        assert not self._tracer or self._tracer.wait(PATIENCE) == 0, "some evictions went uncounted"

    def kill(self):
        self.stop_watching()
        self.note_terms(killed=True)
        self.process.kill()
        self.process.wait()

    def threads(self, roles):
        return [path for path in history.of_threads(self.dir) if path.stem[0] in roles]

    def progress(self, roles=ROLES):
        """How many events each thread of those roles has recorded."""
        return np.array([history.length(path) for path in self.threads(roles)])

    def await_progress(self, events=1000, roles=ROLES):
        goal = self.progress(roles) + events
        wait_until(lambda: (self.progress(roles) >= goal).all() or self.process.poll() is not None, PATIENCE,
                   what=f"{self.name} to make progress")
        assert self.process.poll() is None, f"{self.name} ended with status {self.process.returncode}"

    def events(self):
        return np.concatenate([history.load(path) for path in history.of_threads(self.dir)])

    def refusals(self):
        return history.refusals(self.events())

    def granted_bytes(self):
        allocations = history.only(history.load(self.dir / "main.history"), history.Kind.allocate)
        return self.piece * int((allocations["seen"] == 0).sum())


def sample_status(record, cli):
    return Sampler(Path(record) / "status.jsonl", 0.25, lambda: json.loads(cli("status", "--json").stdout))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a new directory")
    parser.add_argument("--socket", default=os.environ.get("FARFENCE_SOCKET", "/run/farfence/host.sock"))
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--mib", type=int, default=128, help="each client's memory; it gets an eighth as cache")
    parser.add_argument("--roles", default="rwsafp", help="a letter for each thread; see clients/worker.h")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    own, status_words = sys.argv[1:], None
    if "--" in own:
        own, status_words = own[:own.index("--")], own[own.index("--") + 1:]
    args = parser.parse_args(own)

    terms = {"roles": args.roles, "size": args.mib * MiB, "limit": args.mib * MiB // 8}
    recorders = [Recorder(args.record, args.socket, "plain", args.seed, plain=True, **terms),
                 Recorder(args.record, args.socket, "library", args.seed + 1, reserve=args.mib * MiB // 16,
                          **{**terms, "roles": re.sub("[mpxvjkd]", "w", args.roles)})]
    sampler = None if status_words is None else sample_status(args.record,
                                                              lambda *words: farfence(*words, *status_words))
    for recorder in recorders:
        recorder.do("work")
    print("Recording.", flush=True)
    time.sleep(args.seconds)
    for recorder in recorders:
        recorder.finish()
    if sampler:
        sampler.stop()


if __name__ == "__main__":
    main()
