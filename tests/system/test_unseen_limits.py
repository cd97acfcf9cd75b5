"""A donor lends what it can get under limits that neither /proc/meminfo nor its own cgroups show."""

import subprocess
from pathlib import Path

import pytest

from local_cluster import FARFENCE, MiB, farfence, flags

CGROUPS = Path("/sys/fs/cgroup")
TWO_NODES = ["-object", "memory-backend-ram,id=large,size=1792M", "-numa", "node,nodeid=0,cpus=0-1,memdev=large",
             "-object", "memory-backend-ram,id=small,size=256M", "-numa", "node,nodeid=1,memdev=small"]


def mib_taken(directory, cgroup, *wrapper):
    """By a donor of 256 MiB, which takes all that it can before it serves. None if it ends instead."""
    store = Path("/dev/shm") / cgroup.name
    options = flags(config="/dev/null", key_file=directory / "key", size="256M", store=store, identity_dir=directory)
    with subprocess.Popen(["sh", "-c", 'echo 0 > "$0/cgroup.procs" && exec "$@"', cgroup, *wrapper, FARFENCE, "donor",
                           *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as donor:
        serves = any("listens on" in line for line in donor.stdout)
        donor.kill()
    return store.stat().st_size // MiB if serves else None


@pytest.mark.guest("6.12", cores=2, mib=2048, qemu=TWO_NODES)
def test_a_donor_outlives_a_limit_above_its_container_and_a_small_numa_node(tmp_path):
    """They share a test, to share a boot."""
    farfence("keygen", tmp_path / "key")
    (CGROUPS / "cgroup.subtree_control").write_text("+memory +cpuset")
    (CGROUPS / "pod/container").mkdir(parents=True)
    (CGROUPS / "pod/memory.max").write_text("150M")
    (CGROUPS / "bound").mkdir()
    (CGROUPS / "bound/cpuset.mems").write_text("1")
    container = ["unshare", "--cgroup", "--mount", "sh", "-c",
                 'umount "$0" && mount -t cgroup2 none "$0" && exec "$@"', CGROUPS]
    taken = [mib_taken(tmp_path, CGROUPS / "pod/container", *container), mib_taken(tmp_path, CGROUPS / "bound")]
    assert all(mib and 64 < mib < 256 for mib in taken), taken
    assert "oom_kill 0" in Path("/proc/vmstat").read_text()
