"""Watches a drain, during which every page must have two copies for as long as the machine lets the donors run."""

import contextlib
import os
import threading
from pathlib import Path


def name_of(thread):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return (thread / "comm").read_text().strip()


class StallWatch(threading.Thread):
    """Notes whether the hypervisor takes a core for long, or a donor's urgent thread waits long for one.

    A drain can cause neither, since that thread goes before all that do its work.
    """

    LONG = 0.05  # A donor is called silent after 60 ms.

    def __init__(self, donor_pids):
        super().__init__(daemon=True)
        self._cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self._threads = [thread for pid in donor_pids for thread in Path(f"/proc/{pid}/task").iterdir()
                         if name_of(thread) == "donor-urgent"]
        self._stopping = threading.Event()
        self._withheld = self._seconds_withheld()
        self.saw_stall = False

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self._stopping.set()
        self.join()

    def run(self):
        last = False
        while not last:
            last = self._stopping.wait(0.01)
            before, self._withheld = self._withheld, self._seconds_withheld()
            self.saw_stall |= any(now - then >= self.LONG for now, then in zip(self._withheld, before))

    def _seconds_withheld(self):
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        return ([int(words[8]) / os.sysconf("SC_CLK_TCK") for words in lines if words[0] in self._cores]
                + [int((thread / "schedstat").read_text().split()[1]) / 1e9 for thread in self._threads])


def drain_with_two_copies(cluster, donors):
    """Empties one of the donors, and returns its name and the others'.

    If the machine stalled a donor and the host called it silent, a single copy says nothing about the drain. That one
    is then cancelled, and the next donor is drained in its place.
    """
    def silences():
        return cluster.logs()["host0"].count("is silent")

    def emptied_or_exposed(status):
        entry = next(entry for entry in status["donors"] if entry["name"] == donor)
        assert entry["state"] == "draining"
        return status["single_copy_bytes"] != 0 or entry["committed_bytes"] == 0

    for donor in donors:
        with StallWatch(map(cluster.pid, donors)) as watch:
            silences_before = silences()
            cluster.wait_for(lambda status: status["single_copy_bytes"] == 0)
            assert cluster.node(donor)["committed_bytes"] > 0
            cluster.cli("drain", donor, "--no-wait")
            if cluster.wait_for(emptied_or_exposed)["single_copy_bytes"] == 0:
                return donor, [other for other in donors if other != donor]
            cluster.cli("drain", donor, "--cancel")
        assert silences() > silences_before and watch.saw_stall, "the drain left pages with a single copy"
    raise AssertionError("the machine stalled a donor during every drain")
