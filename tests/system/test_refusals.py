"""A refusal's cause is named in the status, the daemon's log and the program's standard error, once."""

import json
import os
import re
import subprocess
import sys

import pytest

from local_cluster import wait_until

PERSISTENT = """
import sys
for _ in range(50):
    try:
        bytes(int(sys.argv[1]) << 20)
    except MemoryError:
        print("refused")
"""

FORKER = """
import os
memory = bytes(100 << 20)
try:
    os.fork() or os._exit(0)
except OSError:
    print("refused")
"""


def assert_named(cluster, result, cause, reason):
    [notice] = result.stderr.splitlines()
    assert re.search(reason, notice)

    status = cluster.status()
    [problem] = [problem for problem in status["problems"] if problem["code"] == "REFUSED"]
    assert status["health"] != "ok" and re.search(f"greedy on host0.*{reason}", problem["what"])
    [entry] = status["hosts"][0]["recent_refusals"]
    assert (entry["name"], entry["cause"]) == ("greedy", cause)
    assert entry["count"] == status["hosts"][0]["refusals"][cause] >= max(1, result.stdout.count("refused"))
    assert re.search(f"greedy .*{reason}", cluster.cli("status").stdout.partition("\nREFUSED RUN")[2])

    cluster.run(["true"], name="sentinel", reserve="1G", check=False)  # The log is written later, but in order.
    wait_until(lambda: "sentinel" in cluster.logs()["host0"])
    [line, _] = [line for line in cluster.logs()["host0"].splitlines() if "refused" in line]
    assert '"greedy"' in line and re.search(reason, line)


@pytest.mark.parametrize("layout, terms, cause, reason", [
    ({"donor_size": "256M"}, {}, "capacity", "cannot allocate 50. MiB: the donors have no room.* batch class"),
    ({}, {"commit_limit": "128M"}, "limit", "--commit-limit is 128 MiB"),
    ({"host_option": "process-commit-limit=256M"}, {}, "limit", "process-commit-limit is 256 MiB"),
], ids=["capacity", "run", "process"])
def test_an_allocation(make_cluster, layout, terms, cause, reason):
    cluster = make_cluster(cache="64M", **layout)
    result = cluster.run([sys.executable, "-c", PERSISTENT, 500], name="greedy", **terms)
    assert result.stdout.count("refused") == 50
    assert_named(cluster, result, cause, reason)


def test_an_allocation_without_a_second_donor(make_cluster):
    cluster = make_cluster(cache="64M", donors=1)
    result = cluster.run(["sort", __file__], name="greedy", check=False, attach="at-once")
    result.stderr = "\n".join(line for line in result.stderr.splitlines() if "cannot allocate" in line)
    assert_named(cluster, result, "replicas", "two failure domains")


def test_a_fork(cluster):
    result = cluster.run([sys.executable, "-c", FORKER], name="greedy", commit_limit="200M")
    assert_named(cluster, result, "limit", "cannot fork with 1.. MiB.*--commit-limit is 200 MiB")


def test_a_reservation(cluster):
    result = cluster.run(["true"], name="greedy", reserve="1G", check=False)
    assert_named(cluster, result, "reservation", "cannot reserve 1024")


def test_a_past_refusal_does_not_fail_the_doctor(cluster):
    cluster.run(["true"], reserve="1G", check=False)
    assert json.loads(cluster.cli("doctor", "--json").stdout)["ok"]


def test_the_notice_does_not_kill_a_program_whose_stderr_has_no_reader(cluster):
    ours, theirs = os.pipe()
    os.close(ours)
    source = "import signal; signal.signal(signal.SIGPIPE, signal.SIG_DFL)" + PERSISTENT
    command = cluster.prefix(commit_limit="128M") + [sys.executable, "-c", source, "500"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=theirs, text=True, timeout=60)
    os.close(theirs)
    assert (result.returncode, result.stdout.count("refused")) == (0, 50)


# Four workers take 64 MiB each, and fork at once. It prints how many got a child, while all the children live.
FORKING_POOL = """
import mmap, os
(told, tell), (go, start), (end, _living) = os.pipe(), os.pipe(), os.pipe()
def hear():
    return b"".join(os.read(told, 1) for _ in range(4))
for _worker in range(4):
    if os.fork() == 0:
        os.close(start), os.close(_living)
        block = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
        os.write(tell, b".")
        os.read(go, 1)
        try:
            if os.fork() == 0:
                os.write(tell, b"y")
        except OSError:
            os.write(tell, b"n")
        os.read(end, 1)
        os._exit(0)
hear()
os.close(start)
print(hear().count(b"y"))
"""


def test_forks_at_once_keep_within_the_commit_limit(make_cluster):
    cluster = make_cluster(donor_size="1G")
    children = int(cluster.run([sys.executable, "-c", FORKING_POOL], commit_limit="400M", attach="at-once").stdout)
    assert (4 + children) * 64 <= 400, f"{children} children took the run past the limit"


# Asks for what can never fit, again and again, while two children ask for what always does.
GREEDY_BESIDE_MODEST = """
import mmap, os, time
def allocate(mib):
    return mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE)
def count_refusals(request):
    refusals, end = 0, time.monotonic() + 10
    while time.monotonic() < end:
        try:
            request()
        except OSError:
            refusals += 1
    return refusals
for _ in range(2):
    if os.fork() == 0:
        os._exit(min(count_refusals(lambda: allocate(16)), 100))
held = allocate(256)
print(count_refusals(lambda: {request}) > 0, [os.wait()[1] for _ in range(2)])
"""


@pytest.mark.parametrize("asked", ["os.fork() or os._exit(0)", "allocate(512)"], ids=["fork", "mmap"])
def test_a_refusal_gets_no_neighbour_refused(make_cluster, asked):
    program = [sys.executable, "-c", GREEDY_BESIDE_MODEST.format(request=asked)]
    assert make_cluster(donor_size="1G").run(program, commit_limit="480M", attach="at-once").stdout == "True [0, 0]\n"


@pytest.mark.known_bug("pending-request-gets-a-neighbour-refused", shows="a neighbour was refused")
def test_a_request_that_donors_refuse_gets_no_neighbour_refused(make_cluster):
    program = [sys.executable, "-c", GREEDY_BESIDE_MODEST.format(request="allocate(1760)")]
    answer = make_cluster(donor_size="512M").run(program, commit_limit="2G", attach="at-once").stdout
    assert answer.startswith("True")
    assert answer == "True [0, 0]\n", "a neighbour was refused"
