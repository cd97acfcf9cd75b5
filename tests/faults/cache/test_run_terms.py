"""A run is admitted once. Only `set` changes its terms, and neither a restart nor an exec judges them again."""

import os
import random
import shlex
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from holder import Holder
from local_cluster import BUILD, ROOT, MiB, execute, wait_until
from runs import SHELL, ask, next_line, reserved_mib, restart_host, shell, stopped_hog, tell, terms_of
from tenants import crowded_cgroup, make_cgroup
from users import NOBODY, as_nobody

pytestmark = pytest.mark.at_once  # Shells stand for the services here.

__all__ = ["make_cgroup"]


def has_ended(rig, name):
    result = rig.cli("explain", name, "--json", check=False)
    return result.returncode == 1 or "ended_seconds_ago" in result.stdout


@pytest.fixture
def cgroup():
    """Name it before the rig, so that it outlasts the programs."""
    with made_or_skipped(MemoryCgroup, 64) as made:
        yield made


def set_terms(rig, name, *words):
    return rig.cli("set", name, *words, check=False)


def holding(mib):
    """The command of a program that fills that much, and prints its pid."""
    source = f"import os, time; data = os.urandom({mib} << 20); print(os.getpid(), flush=True); time.sleep(600)"
    return shlex.join([sys.executable, "-c", source])


def pids_with_a_reservation(rig):
    return [each["pid"] for each in rig.partitions() if each["reserved_bytes"]]


def shell_that_must_wait(make_cgroup, rig, name, mib):
    cgroup = crowded_cgroup(make_cgroup, rig, mib)
    return shell(rig, name, popen={"preexec_fn": cgroup.enter}), cgroup


def await_own_terms(rig, name, cgroup, terms):
    """A cgroup's limit shows as the run's."""
    cgroup.lift_limit()
    wait_until(lambda: terms_of(rig, name) == terms, what=f"the terms {terms}")


def is_gathering(rig, hog):
    return any(each["pid"] == hog.pid and each["quota_bytes"] < 32 * MiB for each in rig.partitions())


def await_gathering(rig, hog):
    wait_until(lambda: is_gathering(rig, hog))


# Restarts.

def test_set_keeps_to_the_users_limit(make_rig):
    rig = make_rig(user_reserve_limit="8M")
    shell(rig, "service", nobody=True, reserve="4M")
    refused = set_terms(rig, "service", "--reserve=16M")
    assert refused.returncode == 1 and "lets a user reserve 8 MiB" in refused.stderr
    assert set_terms(rig, "service", "--reserve=8M").returncode == 0
    restart_host(rig)
    assert terms_of(rig, "service")[0] == 8


@pytest.mark.parametrize("setting", [{"user_reserve_limit": "1M"}, {"reservations": "service=4M@daemon"}],
                         ids=["a lower limit", "its name is given to another user"])
def test_rules_for_newcomers_do_not_stop_a_restart(rig, setting):
    service = shell(rig, "service", nobody=True, reserve="16M")
    restart_host(rig, **setting)
    assert terms_of(rig, "service")[0] == 16
    assert ask(service, "/bin/echo served") == "served"


@pytest.mark.parametrize("stated", [None, "40M"])
def test_a_configured_reservation_stays_with_its_holder(make_rig, stated):
    rig = make_rig(reservations="graph=40M")
    runs = [shell(rig, "graph", reserve=stated), shell(rig, "graph"), shell(rig, "graph")]
    for _ in range(2):
        restart_host(rig)
        assert [reserved_mib(rig, run) for run in runs] == [40, 0, 0]


@pytest.mark.parametrize("setting, short", [({"reservations": "graph=32M"}, "graph"), ({"cache": "40M"}, "second")],
                         ids=["a new configured reservation", "a smaller cache"])
def test_settings_without_room_for_running_programs_fail_the_check_but_not_the_start(rig, setting, short):
    first, second = shell(rig, "first", reserve="32M"), shell(rig, "second", reserve="16M")
    checked = execute(rig.command_of("host0", check_config=True, **setting), check=False)
    assert checked.returncode == 2 and f"'{short}' would get only" in checked.stderr

    restart_host(rig, **setting)
    assert terms_of(rig, "first")[0] == 32
    assert ask(second, "/bin/echo served") == "served"
    [problem] = rig.await_problem("RESERVATION_SHORT")["problems"]
    assert f"{short} on host0" in problem["what"]
    assert rig.run(["true"], reserve="1M", check=False).returncode == 125
    first.kill()
    rig.wait_for(lambda status: not status["hosts"][0]["short_reservations"])
    assert terms_of(rig, "second")[0] == 16


def test_a_reservation_can_move_into_the_configuration_while_its_service_runs(rig):
    service = shell(rig, "graph", reserve="40M")
    execute(rig.command_of("host0", check_config=True, reservations="graph=48M"))
    restart_host(rig, reservations="graph=48M")
    wait_until(lambda: reserved_mib(rig, service) == 48)
    assert rig.status()["health"] == "ok"


def test_a_run_that_loses_its_configured_reservation_gets_no_larger_one_of_its_own(make_rig):
    rig = make_rig(reservations="graph=8M")
    shell(rig, "older", reserve="32M")
    shell(rig, "graph", reserve="56M")
    restart_host(rig, reservations="other=4M")
    assert (terms_of(rig, "older")[0], terms_of(rig, "graph")[0]) == (32, 8)


def test_the_check_leaves_a_configured_reservation_with_a_service_that_has_detached(make_rig):
    rig = make_rig(reservations="graph=16M")
    service = shell(rig, "graph")
    ask(service, f"{holding(16)} & exit")
    service.wait()
    wait_until(lambda: any(each["resident_bytes"] >= 16 << 20 for each in rig.partitions()))
    shell(rig, "graph", reserve="12M")
    checked = execute(rig.command_of("host0", check_config=True, cache="24M"), check=False)
    assert checked.returncode == 2 and "would get only" in checked.stderr


def test_a_child_that_attaches_after_its_run_has_ended_has_the_terms_that_set_gave(rig):
    """As one of posix_spawn may, which has only the environment."""
    founder = shell(rig, "job", limit="8M")
    rig.cli("set", "job", "--limit=32M")
    with open(f"/proc/{founder.pid}/environ") as variables:
        environment = dict(each.split("=", 1) for each in variables.read().split("\0") if each)
    tell(founder, "exit")
    founder.wait()
    wait_until(lambda: has_ended(rig, "job"), what="the run to end")
    assert ask(rig.spawn(["/bin/cat"], env=environment), "served") == "served"
    assert terms_of(rig, "job")[1] == 32


def test_a_process_is_served_though_its_runs_record_is_gone(rig):
    recorder = rig.recorder().do("work")
    rig.pause("host0")
    [record] = (rig.memory / "host0.state").glob("run-*")
    shutil.rmtree(record)
    restart_host(rig)
    recorder.await_progress()
    rig.verify()


def test_random_steps_of_operators_leave_every_runs_terms_as_they_were_granted(make_rig):
    rig = make_rig(reservations="graph=16M@nobody", user_reserve_limit="12M")
    dice, runs, expected = random.Random(1), {}, {}

    def start(name):
        mib = dice.choice([0, 4, 8, 24])
        try:
            runs[name] = shell(rig, name, nobody=dice.random() < 0.5, reserve=mib * MiB, **{"class": "latency"})
        except AssertionError as refusal:
            assert "status 125" in str(refusal)
        else:
            expected[name] = [16 if name == "graph" else mib, 0, "latency"]

    def change(name):
        index, option, value = dice.choice([(0, "reserve", dice.choice([0, 4, 12, 40])),
                                            (1, "limit", dice.choice([0, 8, 48])),
                                            (2, "class", dice.choice(["batch", "latency"]))])
        if set_terms(rig, name, f"--{option}={value}{'M' * (index < 2)}").returncode == 0:
            expected[name][index] = value

    def replace(name):
        assert ask(runs[name], "exec " + shlex.join(SHELL)) == "ready"

    def end(name):
        runs.pop(name).kill()
        del expected[name]
        wait_until(lambda: has_ended(rig, name))

    for _ in range(40):
        name = dice.choice(["graph", "a", "b", "c"])
        (dice.choice([change, change, change, replace, end]) if name in runs else start)(name)
        restart_host(rig, user_reserve_limit=dice.choice(["1M", "12M", "64M"]))
        assert {name: list(terms_of(rig, name)) for name in runs} == expected


# Configured reservations.

def test_it_passes_to_a_namesake_when_its_holder_ends(make_rig):
    rig = make_rig(reservations="graph=40M")
    old, new = shell(rig, "graph"), shell(rig, "graph")
    stopped_hog(rig, 32)
    old.kill()
    wait_until(lambda: reserved_mib(rig, new) == 40, 10, what="the new run to get the reservation")
    restart_host(rig)
    assert reserved_mib(rig, new) == 40


def test_a_lingering_child_of_the_last_run_does_not_keep_it(make_rig):
    rig = make_rig(reservations="graph=40M@nobody", user_reserve_limit="8M")
    old = shell(rig, "graph", nobody=True)
    assert ask(old, "sleep 600 & echo forked; exit") == "forked"
    old.wait()
    new = shell(rig, "graph", nobody=True, reserve="40M")
    assert reserved_mib(rig, new) == 40
    restart_host(rig)
    assert reserved_mib(rig, new) == 40


def test_a_cgroup_that_holds_it_once_admits_the_run_that_takes_it_over(cgroup, make_rig):
    rig = make_rig(reservations="graph=40M")
    old = shell(rig, "graph", popen={"preexec_fn": cgroup.enter})
    assert ask(old, "sleep 600 & echo forked; exit") == "forked"
    old.wait()
    assert reserved_mib(rig, shell(rig, "graph", popen={"preexec_fn": cgroup.enter})) == 40


@pytest.mark.parametrize("ending", ["exit", "sleep 600 & exit"], ids=["wholly", "but for a child"])
def test_it_passes_to_a_small_service_that_has_detached_when_its_holder_ends(make_rig, ending):
    rig = make_rig(reservations="graph=40M")
    old, new = shell(rig, "graph"), shell(rig, "graph")
    pid = int(ask(new, f"{holding(4)} & exit"))
    new.wait()
    tell(old, ending)
    wait_until(lambda: pids_with_a_reservation(rig) == [pid], 10, what="the service to get the reservation")


def test_a_service_that_has_detached_keeps_it_from_a_namesake(make_rig):
    rig = make_rig(reservations="graph=16M")
    service = shell(rig, "graph")
    pid = int(ask(service, f"{holding(16)} & exit"))
    service.wait()
    shell(rig, "graph")
    restart_host(rig)
    assert pids_with_a_reservation(rig) == [pid]


def test_it_does_not_count_against_its_user_and_set_cannot_change_it(make_rig):
    rig = make_rig(reservations="graph=16M@nobody", user_reserve_limit="8M")
    shell(rig, "graph", nobody=True, reserve="16M")
    execute([*as_nobody(rig, reserve="8M"), "true"], **NOBODY)
    refused = set_terms(rig, "graph", "--reserve=4M")
    assert refused.returncode == 1 and "`reservations`" in refused.stderr
    assert "below the configured reservation" in set_terms(rig, "graph", "--limit=1M").stderr
    assert terms_of(rig, "graph")[:2] == (16, 0)


# `set`.

def test_a_set_is_judged_by_the_cgroup_of_a_run_whose_programs_keep_ending(make_cgroup, rig):
    cgroup = crowded_cgroup(make_cgroup, rig, 28)
    jobs = shell(rig, "jobs", popen={"preexec_fn": cgroup.enter})
    tell(jobs, "while :; do for n in 1 2 3 4; do /bin/true & done; wait; done")
    for _ in range(3):
        assert "does not fit the program's cgroup" in set_terms(rig, "jobs", "--reserve=48M").stderr


@pytest.mark.timed
def test_a_run_starts_programs_while_a_set_waits_and_fails(make_cgroup, rig):
    jobs, cgroup = shell_that_must_wait(make_cgroup, rig, "jobs", 48)
    hog = stopped_hog(rig, 56)
    with ThreadPoolExecutor() as pool:
        failed = pool.submit(set_terms, rig, "jobs", "--reserve=48M")
        await_gathering(rig, hog)
        start_some = "for n in 1 2 3 4; do /bin/true || echo died & done; wait; echo ran"
        assert ask(jobs, start_some) == "ran"
        assert is_gathering(rig, hog), "its programs waited for the set"
        while not failed.done():
            assert ask(jobs, start_some) == "ran"
    assert failed.result().returncode != 0, "it reported success"
    assert failed.result().returncode == 1 and "stopped or whose pages cannot leave" in failed.result().stderr
    await_own_terms(rig, "jobs", cgroup, (0, 0, "batch"))


def test_a_set_ends_when_its_host_dies(make_cgroup, rig):
    shell_that_must_wait(make_cgroup, rig, "service", 48)
    hog = stopped_hog(rig, 56)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(set_terms, rig, "service", "--reserve=48M")
        wait_until(lambda: asked.done() or is_gathering(rig, hog))
        rig.kill("host0")
    assert asked.result().returncode == 1 and "host0" in asked.result().stderr


@pytest.mark.timed
def test_two_sets_at_once_both_hold(make_cgroup, rig):
    _, cgroup = shell_that_must_wait(make_cgroup, rig, "service", 48)
    hog = stopped_hog(rig, 56)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(set_terms, rig, "service", "--reserve=48M")
        await_gathering(rig, hog)
        second = pool.submit(set_terms, rig, "service", "--limit=60M")
        time.sleep(0.3)
        hog.kill()
    assert [first.result().stderr, second.result().stderr] == ["", ""]
    await_own_terms(rig, "service", cgroup, (48, 60, "latency"))
    restart_host(rig)
    assert terms_of(rig, "service") == (48, 60, "latency")


def test_a_set_that_takes_over_half_a_minute_reports_its_outcome(make_rig):
    rig = make_rig(cache="256M", link="100Mbit")
    shell(rig, "service")
    Holder(rig, 220, limit=None)
    assert set_terms(rig, "service", "--reserve=232M").stderr == ""
    assert terms_of(rig, "service")[0] == 232


def test_a_pause_of_the_daemon_refuses_no_reservation(make_cgroup, rig):
    cgroup, hog = crowded_cgroup(make_cgroup, rig, 48), stopped_hog(rig, 56)

    def pause_early_in_gathering():
        """A reservation is rightly refused after 2 s, which a slow machine can use up before the pause."""
        began = time.monotonic()
        asker = rig.spawn([*rig.prefix(reserve="48M"), "echo", "started"], preexec_fn=cgroup.enter)
        wait_until(lambda: asker.poll() is not None or is_gathering(rig, hog))
        rig.pause("host0")
        if time.monotonic() - began < 1:
            assert asker.poll() is None
            return asker
        rig.resume("host0")
        assert asker.wait(30) == 125

    service = wait_until(pause_early_in_gathering, 120)
    time.sleep(3)
    rig.resume("host0")
    time.sleep(0.1)
    os.kill(hog.pid, signal.SIGCONT)
    assert next_line(service) == "started"


# Memory cgroups.

def test_the_reservations_in_a_cgroup_must_fit_it_together(cgroup, rig):
    inside = {"preexec_fn": cgroup.enter}
    shell(rig, "first", reserve="32M", popen=inside)
    cgroup.limit(48)
    refused = execute([*rig.prefix(reserve="16M"), "true"], check=False, **inside)
    assert refused.returncode == 125 and "which allows 48 MiB and has 33" in refused.stderr
    refused = set_terms(rig, "first", "--reserve=48M")
    assert refused.returncode == 1 and "does not fit the program's cgroup" in refused.stderr
    assert set_terms(rig, "first", "--reserve=36M").returncode == 0


def test_a_cgroup_refuses_no_program_of_an_admitted_run(cgroup, rig):
    service = shell(rig, "service", reserve="48M")
    cgroup.limit(32)
    assert ask(service, f"sh -c 'echo $$ > {cgroup.path}/cgroup.procs; exec /bin/true'; echo $?") == "0"
    cgroup.enter(service.pid)
    assert ask(service, "/bin/true; echo $?") == "0"


# exec.

def test_a_run_keeps_its_terms_through_an_exec_while_the_daemon_is_away(rig):
    wrapper = shell(rig, "wrapper", reserve="40M")
    rig.cli("set", "wrapper", "--reserve=8M", "--limit=32M")
    shell(rig, "other", reserve="40M")
    rig.kill("host0")
    tell(wrapper, "exec /bin/cat")
    wait_until(lambda: os.readlink(f"/proc/{wrapper.pid}/exe").endswith("cat"), what="the exec")
    rig.start_node("host0")
    assert ask(wrapper, "served") == "served"
    rig.await_health()
    assert terms_of(rig, "wrapper") == (8, 32, "latency")


def test_a_run_that_has_not_attached_keeps_its_reservation_through_a_restart(rig):
    shell(rig, "later", reserve="40M", heap="local")
    restart_host(rig)
    assert rig.run(["true"], reserve="40M", check=False).returncode == 125
    assert terms_of(rig, "later")[0] == 40


def test_execs_and_ended_runs_leave_nothing_in_the_daemon(rig, tmp_path):
    def held():
        return len(os.listdir(f"/proc/{rig.pid('host0')}/fd")), len(list((rig.memory / "host0.state").rglob("*")))

    script = tmp_path / "loop"
    script.write_text('test "$1" = 0 && echo done && read next && exec sh "$0" "$next"; exec sh "$0" $(($1 - 1))')
    program = rig.start(["sh", script, 20])
    assert next_line(program) == "done"
    descriptors, files = held()
    assert ask(program, 200) == "done"
    for _ in range(50):
        rig.run(["true"])
    wait_until(lambda: held()[0] < descriptors + 40 and held()[1] <= files, 10, what="what the daemon holds to go")


def test_a_library_user_that_replaces_itself_gets_its_reservation_again(rig, tmp_path):
    script = tmp_path / "reload.py"
    script.write_text("import farfence, os, sys\n"
                      "farfence.attach(name='graph', reserve_bytes=40 << 20)\n"
                      "len(sys.argv) > 4 or os.execv(sys.executable, [sys.executable, *sys.argv, 'again'])")
    execute([sys.executable, script],
            env={**rig.env(), "PYTHONPATH": ROOT / "python", "FARFENCE_LIBRARY": BUILD / "lib/libfarfence.so"})
