"""Memory calls and hints, with something done to the cluster meanwhile."""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, MiB, execute
from losses import give_up_unknown_donors
from machines import LINUX_6_12, faking

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

QUOTA = 8 * MiB
SWAPON = 167
STRACE = ["strace", "--follow-forks", "--output", os.devnull]


def start(cluster, cases, directory, program="staged_behaviour", machine=(), **popen):
    argv = [*machine, *cluster.prefix(limit=QUOTA), BUILD / "tests/programs" / program, f"--gtest_filter={cases}"]
    return cluster.spawn(argv, cwd=directory, env={**os.environ, "QUOTA_BYTES": str(QUOTA)}, **popen)


def await_waiting(program):
    assert "waiting\n" in iter(program.stdout.readline, "")


def assert_passes(program, timeout=60):
    output = program.communicate("\n", timeout=timeout)[0]
    assert program.returncode == 0 and "[       OK ]" in output, f"status {program.returncode}\n{output}"


def test_a_new_daemon_leaves_local_pages_alone(cluster, tmp_path):
    program = start(cluster, "Restart.*", tmp_path)
    await_waiting(program)
    cluster.restart("host0")
    assert_passes(program)


def test_calls_are_one_step_while_the_daemon_is_killed(cluster, tmp_path):
    cases = "OneStep.Mremap*:OneStep.Files*:OneStep.Moved*"
    programs = [start(cluster, f"{cases}-*/{state}", tmp_path, program="behaviour") for state in ("calm", "pressed")]
    dice = random.Random(1)
    while any(program.poll() is None for program in programs):
        time.sleep(dice.uniform(0.05, 0.25))
        cluster.restart("host0")
    for program in programs:
        assert_passes(program)


def test_mremap_of_lost_pages_fails(make_cluster, tmp_path):
    cluster = make_cluster(donors=2, cache="64M", donor_size="512M")
    program = start(cluster, "Loss.*", tmp_path)
    await_waiting(program)
    cluster.kill("donor0")
    cluster.restart("donor1", empty=True)
    give_up_unknown_donors(cluster)
    cluster.wait_for(lambda status: status["lost_bytes"])
    program.communicate("\n", timeout=120)
    assert program.returncode == 0


@pytest.mark.parametrize("case", ["ReadAFileAmongFarPages", "AtABlockThatIsBeingFreedLeaveNoPoison",
                                  "AtFreedPagesTakeNoFrames"])
def test_hints(case, make_cluster, tmp_path):
    cluster = make_cluster(cache="64M", donor_size="1G", host_option="polling-cores=1")
    assert_passes(start(cluster, f"Hints.{case}", tmp_path))


def test_a_tracer_that_follows_threads_and_reads_their_buffers(cluster, tmp_path):
    assert_passes(start(cluster, "Traced.*", tmp_path, machine=STRACE))


def test_such_a_tracer_under_a_foreign_filter(cluster, tmp_path):
    assert_passes(start(cluster, "Traced.*", tmp_path, machine=faking(SWAPON) + STRACE))


@pytest.mark.known_bug("traced-evictor-deadlock", shows="timed out", depends_on_timing=True)
def test_such_a_tracer_with_a_filter_of_its_own(cluster, tmp_path):
    tracer = [*STRACE, "--seccomp-bpf", "--trace=!swapon"]
    assert_passes(start(cluster, "Traced.*", tmp_path, machine=tracer), timeout=15)


def test_a_stopped_process_can_be_read(cluster, tmp_path):
    assert_passes(start(cluster, "Stopped.*", tmp_path))


def test_a_program_is_told_why_it_is_killed(cluster, tmp_path):
    program = start(cluster, "WritableCode.BeyondTheQuota*", tmp_path, program="behaviour", stderr=subprocess.PIPE)
    assert "killing this process: its pinned" in program.communicate(timeout=60)[1]
    assert program.returncode == -signal.SIGKILL


def test_pages_that_were_pinned_when_they_became_inaccessible_leave(cluster, tmp_path):
    assert_passes(start(cluster, "Unpinned.*", tmp_path))


@pytest.mark.known_bug("inaccessible-pages-stay", shows="none has left")
def test_so_do_they_in_a_child_that_was_forked_after_setuid(cluster, tmp_path):
    assert_passes(start(cluster, "ForkedAfterSetuid.*", tmp_path))


def test_a_robust_mutex_under_a_limit_on_data(cluster, tmp_path):
    assert_passes(start(cluster, "DataLimit.*", tmp_path))


def test_workers_that_each_lock_a_little_are_refused_or_live(make_cluster, tmp_path):
    assert_passes(start(make_cluster(cache="64M", donor_size="1G"), "Workers.*", tmp_path))


@pytest.mark.skipif(int(Path("/proc/sys/vm/max_map_count").read_text()) > 65530, reason="the limit has been raised")
def test_holes_beyond_the_limit_on_mappings_without_guard_marks(cluster, tmp_path):
    assert_passes(start(cluster, "Holes.*", tmp_path, machine=LINUX_6_12))


def test_such_holes_with_the_library_alone(cluster):
    case = "--gtest_filter=Alone.FortyThousandHolesCanBeFilledAgain"
    assert "PASSED  ] 1 test" in execute([*LINUX_6_12, BUILD / "tests/library_cases", case], env=cluster.env()).stdout


@pytest.mark.known_bug("mbind-forbidden-later", shows="wait status 9")
def test_a_program_that_forbids_itself_mbind(cluster, tmp_path):
    assert_passes(start(cluster, "Sandbox.*", tmp_path))
