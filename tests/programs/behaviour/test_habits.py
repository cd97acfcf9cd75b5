"""Memory that fits its reservation costs few faults, no traffic and no needless frames. Nothing here is timed."""

import random
import re
import sys

import pytest

from local_cluster import BUILD, MiB, execute, wait_until
from polling_cluster import PollingCluster
from test_cases import PROGRAM, QUOTA

HABITS = [BUILD / "bin/farfence-bench", "workload", "habits"]
GROWS_COLUMNS = """
import array, sys
columns, rows = [array.array("q") for _ in range(6)], array.array("q", range(8192))
for _ in range(192):
    for column in columns:
        column.extend(rows)
print("grown", flush=True)
sys.stdin.readline()
"""
CHILD_REWRITES = """
import os, sys
data = bytearray(b"p") * (64 << 20)
if os.fork() == 0:
    data[::-4096] = b"c" * 16384
    print(os.getpid(), data.count(b"c"), flush=True)
    sys.stdin.readline()
    os._exit(0)
os.wait()
print(data.count(b"p"), flush=True)
"""


@pytest.fixture(scope="module")
def cluster():
    with PollingCluster(cache="256M", donor_size="2G") as polling:
        yield polling


class Practice:
    """Drives the benchmark's program, which has 16 MiB of data in use, and checks its sums against a native twin's."""

    def __init__(self, cluster, name, **options):
        self.cluster, self.name = cluster, name
        self.process = cluster.start(HABITS, name=name, reserve="64M", limit="64M", **options)
        self.do("seal", 0)

    def do(self, habit, steps):
        """Returns the partition's figures, and how much each has risen."""
        before = self.figures() if steps else {}
        print(habit, steps, 1, file=self.process.stdin, flush=True)
        native = execute(HABITS, input=f"{habit} {steps} 1\n").stdout
        assert self.process.stdout.readline().split()[0] == native.split()[0]
        after = self.figures()
        return after, {key: after[key] - before.get(key, 0) for key in ("faults", "misses", "pages_written")}

    def figures(self):
        return wait_until(lambda: self.cluster.partitions(self.name))[0]


@pytest.fixture
def practise(cluster, request):
    started = []

    def start(**options):
        started.append(Practice(cluster, f"habits{id(request)}", **options))
        return started[-1]

    yield start
    for practice in started:
        practice.process.kill()
    wait_until(lambda: not cluster.partitions())


@pytest.mark.parametrize("wait", ["sleep", "spin"])
def test_unwritten_memory_takes_no_frame_to_read(practise, wait):
    practice = practise(wait=wait)
    figures, risen = practice.do("unwritten", 100)
    assert figures["resident_bytes"] < 32 * MiB and risen["faults"] < 1000
    assert practice.do("unwritten", 100)[1]["faults"] < 20


def test_unwritten_memory_takes_no_frame_after_a_restart(make_cluster):
    practice = Practice(make_cluster(cache="256M", donor_size="1G"), "habits")
    practice.do("unwritten", 100)
    practice.cluster.restart("host0")
    figures, risen = practice.do("unwritten", 100)
    assert figures["resident_bytes"] < 32 * MiB and risen["faults"] < 20 and risen["pages_written"] == 0


@pytest.mark.parametrize("wait", ["sleep", "spin"])
def test_scattered_writes_push_no_data_out(practise, wait):
    risen = practise(wait=wait).do("sparse", 3)[1]
    assert risen["pages_written"] == risen["misses"] == 0 and risen["faults"] < 3 * 2300


@pytest.mark.parametrize("habit, most_faults_in_a_step", [("small-maps", 1), ("lazy-free", 0.1), ("seal", 0.1)])
def test_a_habit_needs_no_trip_and_no_traffic(practise, habit, most_faults_in_a_step):
    practice = practise()
    practice.do(habit, 2000)
    risen = practice.do(habit, 2000)[1]
    assert risen["faults"] < 2000 * most_faults_in_a_step and risen["pages_written"] == 0


def test_waits_that_are_no_misses_are_counted_and_explained(cluster, practise):
    practice = practise()
    print("sparse", 10**6, 1, file=practice.process.stdin, flush=True)
    wait_until(lambda: "first touches and memory calls slow it" in cluster.cli("explain", practice.name).stdout)
    figures = practice.figures()
    waits = figures["wait_seconds"]
    assert figures["misses"] == waits["miss"] == 0 and waits["first_touch"] > 0 and waits["call"] > 0
    assert figures["stall_seconds"] == pytest.approx(sum(waits.values()))
    assert re.search(r"% +(first_touch|call)", cluster.cli("top").stdout)
    metrics = cluster.cli("metrics", "--once").stdout
    assert re.search(r'farfence_partition_wait_seconds_total{.*kind="first_touch".*} 0*\.?0*[1-9]', metrics)


def test_growing_blocks_are_not_copied_through_the_network(cluster):
    program = cluster.start([sys.executable, "-c", GROWS_COLUMNS], name="columns", limit="24M")
    assert program.stdout.readline() == "grown\n"
    assert cluster.partitions("columns")[0]["pages_read"] * 4096 < 72 * MiB
    program.kill()


def test_writes_that_race_with_reads_of_zeros_outlast_the_host_daemon(make_cluster):
    cluster = make_cluster(cache="64M", donor_size="1G")
    program = cluster.start(["env", f"QUOTA_BYTES={QUOTA}", PROGRAM, "--gtest_brief=1",
                             "--gtest_filter=UnwrittenMemory.KeepsWritesThatRaceWithReads"], name="racer", limit=QUOTA)

    def faults():
        return sum(row["faults"] for row in cluster.partitions("racer"))

    dice = random.Random(1)
    for _ in range(8):
        goal = faults() + dice.randrange(1, 100)
        wait_until(lambda goal=goal: program.poll() is not None or faults() >= goal)
        cluster.restart("host0")
    assert "[  PASSED  ]" in program.stdout.read() and program.wait() == 0


def test_a_child_that_has_frames_rewrites_its_inheritance_in_few_trips(make_cluster):
    cluster = make_cluster(cache="512M", donor_size="1G")
    program = cluster.start([sys.executable, "-c", CHILD_REWRITES])
    child, changed = map(int, program.stdout.readline().split())
    figures = next(partition for partition in cluster.partitions() if partition["pid"] == child)
    assert changed == 16384 and figures["faults"] < changed / 3
    assert program.communicate("\n")[0] == f"{64 << 20}\n"
