"""New cgroups of either version, each as near to this process's own as its version allows."""

import copy
import os
import tempfile
from pathlib import Path

from local_cluster import MiB, wait_until


class Cgroup:
    """A context manager. Raises PermissionError if none can be made."""

    def __init__(self, controller, suffix=""):
        lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
        own = {name: path for _, names, path in lines for name in names.split(",")}
        self.is_v1 = controller in own
        if self.is_v1:
            parents = [Path(f"/sys/fs/cgroup/{controller}{own[controller]}")]
        else:
            parents = [parent for parent in Path("/sys/fs/cgroup" + own[""], "child").parents[:-3]
                       if controller in (parent / "cgroup.subtree_control").read_text().split()]
        if not parents or not os.access(parents[0], os.W_OK):
            raise PermissionError(f"needs permission to make a {controller} cgroup")
        self.path = Path(tempfile.mkdtemp(prefix="farfence-test-", suffix=suffix, dir=parents[0]))

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        wait_until(lambda: not (self.path / "cgroup.procs").read_text())
        self.path.rmdir()

    def enter(self, pid=0):
        (self.path / "cgroup.procs").write_text(str(pid))


def made_or_skipped(kind, *words):
    """For tests."""
    import pytest
    try:
        return kind(*words)
    except PermissionError as error:
        pytest.skip(str(error))


class MemoryCgroup(Cgroup):
    def __init__(self, mib, suffix=""):
        super().__init__("memory", suffix)
        self.limit(mib)

    @property
    def _limit(self):
        return self.path / ("memory.limit_in_bytes" if self.is_v1 else "memory.max")

    def limit(self, mib):
        self._limit.write_text(str(mib * MiB))

    def used_mib(self):
        return int((self.path / ("memory.usage_in_bytes" if self.is_v1 else "memory.current")).read_text()) // MiB

    def child(self, name):
        """Only for version 2, and in a guest, since nothing removes it."""
        (self.path / "cgroup.subtree_control").write_text("+memory")
        child = copy.copy(self)
        child.path = self.path / name
        child.path.mkdir()
        return child

    def kills(self):
        events = (self.path / ("memory.oom_control" if self.is_v1 else "memory.events")).read_text()
        return int(events.split("oom_kill ")[1].split()[0])

    def lift_limit(self):
        self._limit.write_text("-1" if self.is_v1 else "max")


class CpuCgroup(Cgroup):
    def __init__(self, cores):
        super().__init__("cpu")
        (self.path / ("cpu.cfs_quota_us" if self.is_v1 else "cpu.max")).write_text(str(int(cores * 100_000)))

    def periods_throttled(self):
        return int((self.path / "cpu.stat").read_text().split("nr_throttled")[1].split()[0])
