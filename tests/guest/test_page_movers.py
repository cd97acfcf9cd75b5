"""The kernel rewrites page-table entries by itself. One that lost its write protection would lose a write."""

import array
import contextlib
import os
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, MiB, execute, wait_until

LIMIT = 6 * MiB
SWAPPED, FRAME = 1 << 62, (1 << 55) - 1
MERGING = ["python3", "-c", "import ctypes, os, sys; assert ctypes.CDLL(None).prctl(67, 1, 0, 0, 0) == 0;"
           "os.execv(sys.argv[1], sys.argv[1:])"]  # As systemd's MemoryKSM=yes does.
FRAGMENTER = """import mmap, os, random
kept = []
for cpu in 0, os.cpu_count() - 1:
    os.sched_setaffinity(0, {cpu})
    kept.append(mmap.mmap(-1, 2**27, mmap.MAP_PRIVATE))
    kept[-1].madvise(mmap.MADV_NOHUGEPAGE)
    kept[-1][::4096] = bytes(2**15)
    for page in random.Random(1).sample(range(2**15), 2**14):
        kept[-1].madvise(mmap.MADV_DONTNEED, page * 4096, 4096)
print()
input()
"""


class Subject:
    """Runs clean_pages."""

    def __init__(self, cluster, prefix=()):
        self.process = cluster.spawn([*prefix, *cluster.prefix(reserve=LIMIT, limit=LIMIT),
                                      BUILD / "tests/programs/clean_pages"], env={"QUOTA_BYTES": str(LIMIT)})
        address, size = self.process.stdout.readline().split()
        self.first_page, self.pages = int(address, 16) // 4096, int(size) // 4096
        self.first_entries = self.entries()

    def ask(self, command):
        print(command, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    def entries(self):
        """Those of the clean half."""
        with open(f"/proc/{self.process.pid}/pagemap", "rb", buffering=0) as pagemap:
            return array.array("Q", os.pread(pagemap.fileno(), self.pages // 2 * 8, self.first_page * 8))

    def moved(self):
        return sum(now & FRAME != first & FRAME for first, now in zip(self.first_entries, self.entries()))

    def assert_loses_nothing(self):
        print(f"{self.moved()} of {self.pages // 2} clean pages were moved")
        assert self.ask("write") == 0


@contextlib.contextmanager
def settings(directory, **values):
    files = {Path(directory, name): value for name, value in values.items()}
    before = {file: file.read_text().split("[")[-1].split("]")[0] for file in files}
    for file, value in files.items():
        file.write_text(str(value))
    yield
    for file, value in before.items():
        file.write_text(value)


def await_scans(directory):
    def scans():
        return int(Path(directory, "full_scans").read_text())

    enough = scans() + 4
    wait_until(lambda: scans() >= enough)


@pytest.mark.parametrize("when", ["inherited", "later"])
def test_same_page_merging(when, cluster):
    ksm = "/sys/kernel/mm/ksm"
    subject = Subject(cluster, MERGING if when == "inherited" else [])
    if when == "later":
        subject.ask("merge")
    cluster.spawn([*MERGING, "/bin/sleep", 60])  # Or else the daemon might have nothing to scan.
    with settings(ksm, pages_to_scan=10000, run=1):
        await_scans(ksm)
    subject.assert_loses_nothing()


def test_huge_page_collapse(cluster):
    huge = "/sys/kernel/mm/transparent_hugepage"
    with settings(huge, enabled="always"), settings(f"{huge}/khugepaged", scan_sleep_millisecs=0):
        subject = Subject(cluster)
        await_scans(f"{huge}/khugepaged")
    subject.assert_loses_nothing()


def test_compaction(cluster):
    """It moves pages up into scattered holes, so the subject's are put among such holes, on either node."""
    cluster.spawn(["python3", "-uc", FRAGMENTER]).stdout.readline()
    subject = Subject(cluster)
    wait_until(lambda: Path("/proc/sys/vm/compact_memory").write_text("1") and subject.moved())
    subject.assert_loses_nothing()


def test_numa_balancing(cluster):
    with settings("/proc/sys/kernel", numa_balancing=1):
        subject = Subject(cluster)
        deadline = time.monotonic() + 120
        while subject.moved() < subject.pages // 4:
            assert time.monotonic() < deadline
            for cpu in 0, os.cpu_count() - 1:
                os.sched_setaffinity(subject.process.pid, {cpu})
                for _ in range(4):
                    subject.ask("read")
    subject.assert_loses_nothing()


@pytest.fixture
def swapped(cluster):
    """A subject whose memory the kernel has been told to reclaim."""
    group = Path("/sys/fs/cgroup/swapped")
    execute(["sh", "-ec", f"mkswap --size 1G --file /swap; swapon /swap; mkdir -p {group}"])
    try:
        subject = Subject(cluster, ["sh", "-ec", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"])
        with contextlib.suppress(BlockingIOError):  # It cannot find that much.
            (group / "memory.reclaim").write_text("1G")
        yield subject
    finally:
        execute(["sh", "-ec", "swapoff /swap; rm /swap"])


@pytest.mark.parametrize("restart", [False, True], ids=["alone", "with a restart"])
def test_swap(restart, cluster, swapped):
    assert all(entry & SWAPPED for entry in swapped.entries())
    if restart:
        cluster.restart("host0")
    swapped.assert_loses_nothing()


@pytest.mark.known_bug("swap-takes-the-reservation", shows="in swap")
def test_a_reservation_stays_out_of_swap(swapped):
    assert not any(entry & SWAPPED for entry in swapped.entries()), "reserved pages are in swap"
