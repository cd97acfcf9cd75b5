"""What a daemon refuses to take: memory that it cannot hold, and a file that is not its own."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from holder import Holder
from local_cluster import KEY_FILES, MiB, farfence, make_keys


@pytest.fixture
def cgroup():
    """Ask for it before any cluster, so that it ends after them."""
    with made_or_skipped(MemoryCgroup, 100) as made:
        yield made


@pytest.fixture
def place():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        make_keys(directory)
        yield Path(directory)


def refusal(place, role, *words, **how):
    own = {"host": ["--socket", "sockets/host", "--state-dir", "state", "--identity-dir", "identity"],
           "donor": ["--store", "store", "--identity-dir", "donor-identity"]}[role]
    result = farfence(role, "--config", "/dev/null", "--key-file", "key", "--listen", "127.0.0.1:0",
                      "--seeds", "127.0.0.1:9", *own, *words, cwd=place, check=False, timeout=10, **how)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("role, option", [("donor", "--size"), ("host", "--cache")])
def test_a_daemon_does_not_start_past_its_memory(cgroup, place, role, option):
    assert f"{option}: it needs 30" in refusal(place, role, option, "30T")
    assert f"{cgroup.path} allows 100 MiB" in refusal(place, role, option, "1G", preexec_fn=cgroup.enter)
    assert set(os.listdir(place)) == KEY_FILES


def test_unbacked_nodes_do(make_cluster):
    status = make_cluster(donors=2, donor_size="1T", cache="1T", unbacked=True).status()
    assert status["capacity_bytes"] == 2 << 40


FILLER = """
import os
blocks = []
try:
    while len(blocks) < 400:
        blocks.append(os.urandom(1 << 20))
except MemoryError:
    del blocks[-8:]
print(len(blocks), flush=True)
"""


def fill(cluster):
    """How many MiB a program gets before it is refused."""
    return int(cluster.run([sys.executable, "-c", FILLER], limit="16M", timeout=60).stdout)


def confine_donors(make_cluster, cgroup, before_start=None, **options):
    cluster = make_cluster(cache="32M", unbacked=False, **options)
    for donor in cluster.status()["donors"]:
        cluster.kill(donor["name"])
    if before_start:
        before_start()
    cluster.cli("up", "--empty", preexec_fn=cgroup.enter)
    return cluster


def test_donors_in_one_cgroup_share_its_memory(cgroup, make_cluster):
    cgroup.limit(300)
    cluster = confine_donors(make_cluster, cgroup, donor_size="256M")
    assert 40 < fill(cluster) < 128  # Two copies of that, and the daemons, fill the cgroup.
    assert all(donor["state"] == "up" for donor in cluster.status()["donors"])


def test_donors_take_more_when_their_limit_rises(cgroup, make_cluster):
    cgroup.limit(300)
    cluster = confine_donors(make_cluster, cgroup, donor_size="128M")
    assert cluster.status()["capacity_bytes"] < 300 * MiB
    holder = Holder(cluster, mib=24)
    cgroup.limit(2048)
    cluster.wait_for(lambda status: status["capacity_bytes"] == 3 * 128 * MiB)
    holder.check()


LATE_WRITER = """
import mmap, os, sys
memory = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE)
print("granted", flush=True)
sys.stdin.readline()
page = os.urandom(4096)
for start in range(0, len(memory), 4096):
    memory.write(page)
print(all(memory[start:start + 4096] == page for start in range(0, len(memory), 4096)), flush=True)
"""


def occupy(cgroup, path, left_mib):
    """Has another program in the cgroup take all but so much of its memory."""
    used = int((cgroup.path / ("memory.usage_in_bytes" if cgroup.is_v1 else "memory.current")).read_text())
    subprocess.run(["fallocate", "--length", str((600 - left_mib) * MiB - used), path], preexec_fn=cgroup.enter,
                   check=True)


def test_granted_memory_can_be_written_after_another_program_has_filled_the_cgroup(cgroup, place, make_cluster):
    cgroup.limit(600)
    cluster = confine_donors(make_cluster, cgroup, donors=2, donor_size="240M")
    writer = cluster.start([sys.executable, "-c", LATE_WRITER], limit="16M")
    assert writer.stdout.readline() == "granted\n"
    occupy(cgroup, place / "other", left_mib=48)
    print(file=writer.stdin, flush=True)
    status = cluster.wait_for(lambda status: writer.poll() is not None or status["problems"], 60)
    assert all(donor["state"] == "up" for donor in status["donors"]), "a donor was killed"
    assert writer.stdout.readline() == "True\n"


def test_memory_that_another_program_in_the_cgroup_has_is_not_granted(cgroup, place, make_cluster):
    cgroup.limit(600)
    cluster = confine_donors(make_cluster, cgroup, donors=2, donor_size="400M",
                             before_start=lambda: occupy(cgroup, place / "other", left_mib=200))
    assert 40 < fill(cluster) < 100
    assert all(donor["state"] == "up" for donor in cluster.status()["donors"])


@pytest.mark.parametrize("content", [b"farfence: notes of mine\n", bytes(MiB), os.urandom(MiB)],
                         ids=["text", "zeros", "random"])
def test_a_donor_leaves_alone_a_file_that_is_no_store(place, content):
    (place / "store").write_bytes(content)
    before = (place / "store").stat()
    assert "not a donor's store" in refusal(place, "donor", "--size", "8M")
    after = (place / "store").stat()
    assert (after.st_mode, after.st_mtime_ns) == (before.st_mode, before.st_mtime_ns)
    assert (place / "store").read_bytes() == content


def test_a_donor_takes_only_a_regular_file(place):
    os.mkfifo(place / "store")
    assert "not a regular file" in refusal(place, "donor", "--size", "8M")


def test_a_store_that_was_made_by_hand_becomes_private(make_cluster):
    cluster = make_cluster(hosts=0, donors=1)
    cluster.kill("donor0")
    store = cluster.dir / "run/donor0.store"
    store.write_bytes(b"")
    store.chmod(0o644)
    cluster.up()
    assert store.stat().st_mode & 0o777 == 0o600
