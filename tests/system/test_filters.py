"""Every paged process has farfence's seccomp filter, and has it once. The filter leaves local memory alone."""

import re
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, FARFENCE, MiB, execute
from test_library import MAKE_RING, python


def filters_in(status):
    return [int(count) for count in re.findall(r"Seccomp_filters:\s*(\d+)", status)]


def own_filters():
    return filters_in(Path("/proc/self/status").read_text())[0]


def saved_environment(cluster):
    """As a scheduler gets it from a script. The script goes on, and so keeps its run open."""
    script = cluster.start(["sh", "-c", r"env -0; printf '\0\n'; read line"], limit="8M", attach="at-once")
    text = ""
    while not text.endswith("\0\0\n"):
        text += script.stdout.readline()
    return dict(entry.split("=", 1) for entry in text.split("\0")[:-2])


def test_a_job_that_has_only_a_runs_environment_has_its_inline_calls_served(cluster):
    environment = {**saved_environment(cluster), "QUOTA_BYTES": str(8 * MiB)}
    job = [BUILD / "tests/programs/behaviour", "--gtest_filter=InlineCall.Discards/evicted"]
    assert "PASSED  ] 1 test" in execute(job, env=environment).stdout


def test_such_a_job_is_refused_a_ring_from_outside(cluster):
    script = MAKE_RING + "import os; os.set_inheritable(3, True); os.execve('/bin/true', ['true'], "
    result = execute([sys.executable, "-c", f"{script}{saved_environment(cluster)!r})"], check=False)
    assert result.returncode == 126 and "io_uring" in result.stderr


def test_a_run_inside_a_run_starts_and_adds_no_filter(cluster):
    inner = [*cluster.prefix(name="service", reserve="8M", attach="at-once"), "cat", "/proc/self/status"]
    assert filters_in(cluster.run(inner, name="script", attach="at-once").stdout) == [own_filters() + 1]


def test_the_doctor_blames_no_host_for_a_run_around_it(cluster):
    report = cluster.run([FARFENCE, "doctor", "--dir", cluster.dir], check=False).stdout
    assert "start it outside `farfence run`" in report


def test_a_library_program_that_reloads_itself_adds_no_filter(cluster):
    """Linux allows a thread only so many."""
    reload = python("""
print(open("/proc/self/status").read())
if len(sys.argv) < 3:
    os.execv(sys.executable, [*sys.orig_argv, "again"])
""")
    assert filters_in(execute(reload, env=cluster.env()).stdout) == [own_filters() + 1] * 3


# As a store with many sparse shards does. The last of them lie below farfence's addresses.
MAP_DOWN_PAST_THE_FILTER = """
import mmap, os
shard = os.memfd_create("shard")
os.ftruncate(shard, 1 << 36)
shards = [mmap.mmap(shard, 0, prot=mmap.PROT_READ) for _ in range(25 << 4)]
for one in shards:
    one.madvise(mmap.MADV_RANDOM)
"""


@pytest.mark.known_bug("library-filter-refuses-local-memory", shows="PermissionError")
def test_a_library_program_may_map_tens_of_terabytes(cluster):
    execute(python(MAP_DOWN_PAST_THE_FILTER), env=cluster.env())


@pytest.mark.known_bug("library-filter-refuses-local-memory", shows="PermissionError")
def test_so_may_a_program_that_it_starts(cluster):
    execute(python(f"os.execv(sys.executable, [sys.executable, '-c', {MAP_DOWN_PAST_THE_FILTER!r}])"),
            env=cluster.env())
