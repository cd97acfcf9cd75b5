"""What the host daemon lacks is not its programs' fault, and what they give back is free again."""

import os
import resource
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import MiB, wait_until
from runs import ask, next_line, shell, start_host, tell

# For each line, asks for that many MiB in place of what it has.
ALLOCATOR = [sys.executable, "-u", "-c", """
import mmap, sys
print("ready")
for line in sys.stdin:
    held = None
    try:
        held = int(line) and mmap.mmap(-1, int(line) << 20, mmap.MAP_PRIVATE)
        print("granted")
    except OSError:
        print("refused")
"""]


def allocator(rig, **terms):
    process = rig.start(ALLOCATOR, **terms)
    assert next_line(process) == "ready"
    return process


def descriptors_of(pid):
    return [int(name) for name in os.listdir(f"/proc/{pid}/fd")]


def has_output(process):
    return select.select([process.stdout], [], [], 0)[0]


def forbid_more_mappings(pid, spare_mib):
    mapped = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * 4096
    resource.prlimit(pid, resource.RLIMIT_AS, (mapped + int(spare_mib * MiB), resource.RLIM_INFINITY))


@pytest.mark.at_once
def test_a_restart_short_of_descriptors_kills_nobody(rig):
    programs = [shell(rig, f"program{index}") for index in range(12)]
    most = len(descriptors_of(rig.pid("host0")))
    rig.kill("host0")
    for limit in range(most - 50, most - 35):
        rig.wrap("host0", ["prlimit", f"--nofile={limit}"])
        if start_host(rig) is None:
            rig.kill("host0")
    assert "cannot take over" in rig.logs()["host0"]
    rig.wrap("host0", [])
    assert start_host(rig) is None
    assert [program.poll() for program in programs] == [None] * 12
    assert [ask(program, "/bin/echo served") for program in programs] == ["served"] * 12


@pytest.mark.at_once
def test_a_fork_returns_once_the_daemon_has_descriptors_again(rig):
    forker = rig.start([sys.executable, "-u", "-c", """
import os, sys
print("ready")
for line in sys.stdin:
    try:
        os.waitpid(os.fork() or os._exit(0), 0)
    except OSError:
        pass
    print("returned")
"""])
    assert next_line(forker) == "ready"
    daemon = rig.pid("host0")
    limits = resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    for _ in range(3):
        rig.run(["true"])  # After it the daemon has a record ready, so the next fork gets as far as the kernel.
        resource.prlimit(daemon, resource.RLIMIT_NOFILE, (3, limits[1]))
        tell(forker, "")
        wait_until(lambda: "event_wait" in Path(f"/proc/{forker.pid}/wchan").read_text() or has_output(forker))
        time.sleep(0.2)
        resource.prlimit(daemon, resource.RLIMIT_NOFILE, limits)
        assert next_line(forker, 10) == "returned"


@pytest.mark.at_once
def test_a_daemon_that_can_map_no_more_refuses_newcomers_and_serves_the_rest(rig):
    recorder = rig.recorder().do("work")
    forbid_more_mappings(rig.pid("host0"), spare_mib=32)
    refused = rig.run(["true"], check=False, timeout=20)
    assert refused.returncode == 126 and "cannot map" in refused.stderr
    recorder.await_progress()
    rig.verify()


@pytest.mark.at_once
def test_a_daemon_starts_no_thread_in_the_last_of_its_address_space(rig):
    recorder = rig.recorder().do("work")
    for _ in range(6):
        forbid_more_mappings(rig.pid("host0"), spare_mib=8 + 1 / 256)  # A stack and its guard page.
        with ThreadPoolExecutor() as callers:
            runs = list(callers.map(lambda _: rig.run(["true"], check=False, timeout=20), range(8)))
        assert [run.stderr for run in runs if run.returncode != 0 and "cannot map" not in run.stderr] == []
    recorder.await_progress()
    rig.verify()


def test_a_donor_that_can_start_no_thread_makes_do(make_rig):
    rig = make_rig()
    for donor in rig.donors:
        forbid_more_mappings(rig.pid(donor), spare_mib=6)  # A thread's stack takes 8.
    rig.recorder(roles="ssww", size=128 * MiB, limit=32 * MiB).do("work").await_progress(20000)
    rig.verify()


@pytest.mark.at_once
def test_a_restarting_daemon_gives_the_room_of_a_program_that_ended_meanwhile(make_rig):
    rig = make_rig(donor_mib=1024)
    for index in range(46):
        shell(rig, f"neighbour{index}")
    service = allocator(rig, **{"class": "latency"})
    for _ in range(4):
        job = allocator(rig)
        assert ask(job, 500) == "granted"
        rig.kill("host0")
        job.kill()
        job.wait()
        tell(service, 500)
        assert start_host(rig) is None
        assert next_line(service) == "granted"
        assert ask(service, 0) == "granted"


@pytest.mark.parametrize("mib, answer", [(8192, "refused"), (2048, "granted")], ids=["refused", "freed"])
def test_memory_that_a_program_does_not_have_keeps_no_page_table(make_rig, mib, answer):
    def state_bytes():
        return sum(file.stat().st_blocks * 512 for file in (rig.memory / "host0.state").glob("partition-*"))

    rig = make_rig(donor_mib=3072, unbacked=True)
    program = allocator(rig)
    before = state_bytes()
    assert ask(program, mib) == answer
    assert ask(program, 0) == "granted"
    wait_until(lambda: state_bytes() < before + MiB, 3, what="the page tables to shrink")
