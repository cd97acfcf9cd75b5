"""Stops single threads of daemons, at any instruction, as the loss of a core does."""

import contextlib
import ctypes
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from local_cluster import of_each_thread
from rig import Rig

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
SERVE_MISSES = ("urgent", "bulk-service", "standby", "donor-urgent", "donor-stand-in")


def threads_named(pid: int, beginning: str) -> list[int]:
    return [int(thread.name) for thread, name in of_each_thread(pid, "comm").items() if name.startswith(beginning)]


@contextlib.contextmanager
def stopped(threads: list[int]) -> Iterator[int]:
    """Gives how many it has stopped. They go on when the thread that traces them ends."""
    ptrace = ctypes.CDLL(None).ptrace

    def stop(thread: int) -> bool:
        return all(ptrace(request, thread, None, None) == 0 for request in (PTRACE_SEIZE, PTRACE_INTERRUPT))

    with ThreadPoolExecutor(1) as tracer:
        yield sum(tracer.map(stop, threads))


@contextlib.contextmanager
def losing_cores(rig: Rig, seed: int) -> Iterator[Counter[str]]:
    """Meanwhile one thread of each kind stops for up to 10 ms, again and again. Gives their count by kind."""
    dice, ended, stops = random.Random(seed), threading.Event(), Counter()

    def keep_stopping() -> None:
        while not ended.wait(0.01):
            with contextlib.suppress(AssertionError, KeyError, OSError):  # The daemon is down.
                nodes = dice.choice(rig.hosts), dice.choice(rig.donors)
                names = [pair for node in nodes for pair in of_each_thread(rig.pid(node), "comm").items()]
                dice.shuffle(names)
                chosen = {kind: int(thread.name) for thread, name in names for kind in SERVE_MISSES
                          if name.startswith(kind)}
                with stopped(list(chosen.values())) as count:
                    stops.update(list(chosen) if count == len(chosen) else [])
                    time.sleep(dice.uniform(0.001, 0.01))

    with ThreadPoolExecutor(1) as thief:
        stopping = thief.submit(keep_stopping)
        try:
            yield stops
        finally:
            ended.set()
        stopping.result()
