"""`farfence run --look-ahead` finds pages, and harms no program."""

import errno
import json
import os
import signal
from pathlib import Path

import pytest

from local_cluster import BUILD, execute, wait_until
from machines import LINUX_6_12, faking
from polling_cluster import PollingCluster
from test_cases import MARKS, QUOTA, assert_passed, list_cases, run_cases

MISLEADING = BUILD / "tests/programs/misleading"
MOVE_PAGES = 279
# With LOOKS_CASES="*" it runs them all.
CASES = os.environ.get("LOOKS_CASES", "Nudged.*:Race.*:OwnSigsysHandler.*:Sandbox.*:Threads.*/moving")
# These may stop the program.
LEFT_OUT = "*OrStopsLoudly*"


@pytest.fixture(scope="module")
def cluster():
    with PollingCluster(cache="64M", donor_size="2G") as polling:
        yield polling


def start(cluster, kind, name, **options):
    program = cluster.start([MISLEADING, kind], name=name, reserve=QUOTA, limit=QUOTA, **options)
    assert program.stdout.readline() == "misleading\n"
    return program


def explained(cluster, program, name):
    assert program.poll() is None
    return json.loads(cluster.cli("explain", name, "--json").stdout)


def await_more(cluster, program, name, count, amount):
    before = explained(cluster, program, name)["looks"][count]
    wait_until(lambda: explained(cluster, program, name)["looks"][count] > before + amount, timeout=240)


def await_misses(cluster, name):
    before = cluster.partitions(name)[0]["misses"]
    wait_until(lambda: cluster.partitions(name)[0]["misses"] > before + 3000)


def finish(program):
    program.stdin.close()
    assert program.wait(30) == 0


@pytest.mark.parametrize("kind", ["another_userfaultfd", "untouched_file", "truncated_file", "end_of_heap",
                                  "local_protected", "far_protected", "far_replaced", "far_unmapped", "far_moved",
                                  "forking"])
def test_a_wrong_path_harms_nothing(cluster, kind):
    program = start(cluster, kind, kind, look_ahead=True)
    await_more(cluster, program, kind, "pages_guessed", 20_000)
    finish(program)


def test_looks_end_before_a_filter_forbids_their_calls(cluster):
    program = start(cluster, "none", "filtered", look_ahead=True)
    await_more(cluster, program, "filtered", "made", 1000)
    program.send_signal(signal.SIGUSR1)
    assert program.stdout.readline() == "filtered\n"
    await_misses(cluster, "filtered")
    finish(program)


def test_they_map_no_code_once_a_filter_may_kill_for_that(cluster):
    program = start(cluster, "no_executable_memory", "unexecutable", look_ahead=True)
    await_misses(cluster, "unexecutable")
    finish(program)


def test_a_filter_from_before_the_run_is_tried(cluster):
    assert execute([*LINUX_6_12, *cluster.prefix(look_ahead=True), "true"]).stderr == ""
    refused = execute([*faking(MOVE_PAGES, error=errno.EPERM), *cluster.prefix(look_ahead=True), "true"], check=False)
    assert refused.returncode == 125 and "--look-ahead needs move_pages, which is forbidden here" in refused.stderr


@pytest.mark.parametrize("before", [[], LINUX_6_12], ids=["alone", "after others"])
def test_a_filter_inherited_within_the_run_rules_them_out(cluster, before):
    result = execute([*before, *cluster.prefix(look_ahead=True), *LINUX_6_12, "true"])
    assert "true does not look ahead, since it has inherited a seccomp filter" in result.stderr


def test_set_turns_them_off_and_on_and_a_new_daemon_remembers(cluster):
    program = start(cluster, "none", "switched", look_ahead=True)
    await_more(cluster, program, "switched", "made", 100)
    assert "Looking ahead is on" in cluster.cli("explain", "switched").stdout

    cluster.cli("set", "switched", "--look-ahead", "off")
    cluster.restart("host0")
    await_misses(cluster, "switched")
    before = explained(cluster, program, "switched")["looks"]
    await_misses(cluster, "switched")
    assert explained(cluster, program, "switched")["looks"] == before and not before["on"]

    cluster.cli("set", "switched", "--look-ahead", "on")
    await_more(cluster, program, "switched", "made", 100)
    finish(program)


def test_a_run_without_the_option_loads_none_of_it_and_is_advised(cluster):
    program = start(cluster, "none", "plain")
    mappings = Path(f"/proc/{program.pid}/maps").read_text()
    assert "libfarfence-preload" in mappings and "look-ahead" not in mappings and "Zydis" not in mappings
    refused = cluster.cli("set", "plain", "--look-ahead", "on", check=False)
    assert refused.returncode == 1 and "start it with --look-ahead" in refused.stderr
    wait_until(lambda: "--look-ahead" in cluster.cli("explain", "plain").stdout)
    finish(program)


def test_a_run_inside_another_has_one_library(cluster):
    count = ["sh", "-c", "grep -o '/.*libfarfence-preload.so' /proc/self/maps | sort -u"]
    inside = cluster.run([*cluster.prefix(), *count], look_ahead=True)
    assert inside.stdout == f"{BUILD.resolve()}/lib/look-ahead/libfarfence-preload.so\n"
    refused = cluster.run([*cluster.prefix(look_ahead=True), "true"], check=False)
    assert refused.returncode == 125 and "only if that one does" in refused.stderr


@pytest.mark.parametrize("case", [pytest.param(case, marks=MARKS.get(case, ()))
                                  for case in list_cases(f"{CASES}-{LEFT_OUT}")])
def test_case(case, cluster, tmp_path):
    assert_passed(run_cases(case, tmp_path, cluster.prefix(limit=QUOTA, look_ahead=True), QUOTA_BYTES=str(QUOTA)))
