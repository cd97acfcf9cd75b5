"""For tests of threads that spin. Whether they do depends on how busy the host daemon finds the machine."""

import os
import threading
import time

from local_cluster import FARFENCE, Cluster, execute, flags


class PollingCluster(Cluster):
    """Its daemons have a /proc/stat of their own, in which every core is idle, however busy the machine is."""

    def __init__(self, host_options=(), **options):
        self._closing = threading.Event()
        self._clock = threading.Thread(target=self._keep_idling, daemon=True)
        super().__init__(host_option=["polling-cores=1", *host_options], **options)

    def up(self, **options):
        stat = self.dir / "stat"
        stat.touch()
        if not self._clock.is_alive():
            self._clock.start()
        execute(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/stat && exec "$@"', stat,
                 FARFENCE, "up", "--dir", self.dir, *flags(**options)])

    def close(self):
        self._closing.set()
        self._clock.join()
        super().close()

    def _keep_idling(self):
        cpus = sorted(os.sched_getaffinity(0))
        with open(self.dir / "stat", "r+b", buffering=0) as stat:
            while not self._closing.wait(0.01):
                ticks = int(time.monotonic() * os.sysconf("SC_CLK_TCK"))
                lines = ["cpu", *(f"cpu{cpu} 0 0 0 {ticks} 0" for cpu in cpus)]
                os.pwrite(stat.fileno(), "\n".join(lines).encode(), 0)
