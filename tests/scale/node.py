#!/usr/bin/python3
"""Runs `farfence host ...` or `farfence donor ...` until SIGTERM, and prints what it uses as lines of JSON.

SIGHUP restarts the daemon. Its log goes to standard error.
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

from usage import cpu_seconds, kernel_bytes, machine_cpu_seconds, sockets, stolen_seconds

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from local_cluster import FARFENCE, MiB, children_of  # noqa: E402

SIGNALS = [signal.SIGHUP, signal.SIGTERM]
PERIOD = 2


def follow(daemon):
    """Returns the signal that ended the watch, or None if the daemon ended by itself."""
    def family():
        """A host is a supervisor, its daemon and a successor."""
        return [daemon.pid, *children_of(daemon.pid)]

    def clocks():
        return time.time(), cpu_seconds(family()), machine_cpu_seconds(), stolen_seconds()

    before = clocks()
    while not (received := signal.sigtimedwait(SIGNALS, PERIOD)) and daemon.poll() is None:
        now = clocks()
        seconds, own, machine, stolen = (new - old for new, old in zip(now, before))
        print(json.dumps({"time": round(now[0]), "cores": round(own / seconds, 3),
                          "machine_cores": round(machine / seconds, 3), "stolen_cores": round(stolen / seconds, 3),
                          "sockets": sum(map(sockets, family())),
                          "private_mib": sum(kernel_bytes(pid, "RssAnon") for pid in family()) // MiB,
                          "shared_mib": sum(kernel_bytes(pid, "RssShmem") for pid in family()) // MiB}), flush=True)
        before = now
    return received and received.si_signo


def main():
    signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    while True:
        with subprocess.Popen([FARFENCE, *sys.argv[1:]], stdout=sys.stderr) as daemon:
            try:
                received = follow(daemon)
            except ProcessLookupError:
                received = None
            finally:
                daemon.terminate()
        if received != signal.SIGHUP:
            return daemon.returncode


if __name__ == "__main__":
    sys.exit(main())
