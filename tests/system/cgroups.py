"""New cgroups of either version, each as near to this process's own as its version allows."""

import os
import tempfile
from pathlib import Path

from local_cluster import MiB, wait_until


class Cgroup:
    """A context manager. Raises PermissionError if none can be made."""

    def __init__(self, controller):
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
        self.path = Path(tempfile.mkdtemp(prefix="farfence-test-", dir=parents[0]))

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
    def __init__(self, mib):
        super().__init__("memory")
        self._limit = self.path / ("memory.limit_in_bytes" if self.is_v1 else "memory.max")
        self.limit(mib)

    def limit(self, mib):
        self._limit.write_text(str(mib * MiB))

    def used_mib(self):
        return int((self.path / ("memory.usage_in_bytes" if self.is_v1 else "memory.current")).read_text()) // MiB

    def lift_limit(self):
        self._limit.write_text("-1" if self.is_v1 else "max")


class CpuCgroup(Cgroup):
    def __init__(self, cores):
        super().__init__("cpu")
        (self.path / ("cpu.cfs_quota_us" if self.is_v1 else "cpu.max")).write_text(str(int(cores * 100_000)))

    def periods_throttled(self):
        return int((self.path / "cpu.stat").read_text().split("nr_throttled")[1].split()[0])
