"""A service keeps its run's terms when its first process ends, however small it still is."""

import json
import os
import shlex
import shutil
import signal
import sys

import pytest

from actors import Actor
from fleets import holds_within
from local_cluster import BUILD, wait_until
from runs import SHELL, ask, restart_host, shell, start_host, terms_of
from tenants import assert_comes_to


def has_ended(rig, name):
    answer = rig.cli("explain", name, "--json", check=False)
    return answer.returncode != 0 or "ended_seconds_ago" in json.loads(answer.stdout)


def test_a_run_lasts_though_its_service_has_set_a_title_and_detached(rig):
    service = Actor(rig, "service", "move-environment", reserve="16M", attach="late")
    assert not has_ended(rig, "service")
    service.detach()
    assert not holds_within(3, lambda: has_ended(rig, "service")), "the run was taken for ended"


def test_a_run_lasts_though_its_service_detaches_twice(rig):
    names = [Actor(rig, f"service{pause}", f"detach; sleep {pause}; detach", reserve="1M", attach="late").name
             for pause in range(0, 2400, 100)]
    assert not holds_within(2, lambda: any(has_ended(rig, name) for name in names)), "a run was taken for ended"


def test_a_run_lasts_though_its_service_detaches_while_the_daemon_is_down(rig):
    service = Actor(rig, "service", "pid", reserve="8M", attach="late")
    rig.cli("set", "service", "--reserve", "16M", "--limit", "20M")
    rig.kill("host0")
    service.detach()
    assert start_host(rig) is None
    service.do("fill 32")
    assert terms_of(rig, "service")[:2] == (16, 20), "the run went back to its first terms"


CLOSER = "import os; os.closerange(3, 1 << 20); print(os.getpid(), flush=True); os.read(0, 1)"
# Each prints its pid, and waits.
ORPHANS = {
    "closes every descriptor": shlex.join([sys.executable, "-S", "-c", CLOSER]),
    "replaces itself": "env " * 200 + "sh -c 'echo $$; read line'",
    "is static": f"sh -c 'echo $$; exec {BUILD}/tests/programs/static_sweeper 1 >/dev/null'",
}


@pytest.mark.parametrize("habit, nobody", [*((habit, False) for habit in ORPHANS), ("replaces itself", True)])
def test_a_run_lasts_just_as_long_as_an_orphan_that(rig, habit, nobody):
    script = shell(rig, "service", nobody, reserve="40M", attach="late")
    pid = int(ask(script, f"exec 3<&0; {ORPHANS[habit]} <&3 & exit"))
    script.wait()
    restart_host(rig)
    assert not rig.partitions() and rig.run(["true"], reserve="40M", check=False).returncode == 125
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: has_ended(rig, "service") and not os.listdir(f"{rig.socket()}.runs"), what="the run to end")


def test_a_program_finds_no_descriptor_of_farfences(rig):
    listed = rig.run(["sh", "-c", "ls /proc/self/fd; true"], attach="late").stdout
    assert listed.split() == ["0", "1", "2", "3"]


def test_a_process_that_has_outlived_its_run_goes_on_without_the_reservation(rig):
    script = shell(rig, "service", reserve="40M", attach="late")
    shutil.rmtree(f"{rig.socket()}.runs")
    assert ask(script, f"exec 3<&0; {shlex.join(SHELL)} <&3 & exit") == "ready"
    wait_until(lambda: has_ended(rig, "service"))
    shell(rig, "neighbour", reserve="40M")
    assert ask(script, shlex.join([sys.executable, "-c", "print(len(b'x' * (32 << 20)) >> 20)"])) == "32"
    wait_until(lambda: "outlived its run" in rig.logs()["host0"])


@pytest.mark.timed
def test_a_detached_service_keeps_its_configured_reservation_from_a_younger_namesake(make_rig):
    rig = make_rig(cache="128M", reservations="graph=96M")
    service = Actor(rig, "graph", "fill 12")
    service.detach()
    wait_until(lambda: [partition["pid"] for partition in rig.partitions()] == [service.pid])
    Actor(rig, "graph", "pid", attach="late")
    service.do("fill 90", "thread; repeat; read-any")
    assert_comes_to(service.mib, 90, patience=5)
