"""The host daemon is killed under its programs, which wait and then carry on."""

import os
import random
import signal
import time

import pytest

from local_cluster import MiB, process_state, wait_until


def kill_at_random(rig, times, longest_life):
    """Some of the daemons die before they have finished taking over."""
    dice = random.Random(1)
    for _ in range(times):
        time.sleep(dice.uniform(0, longest_life))
        rig.restart("host0")


@pytest.mark.parametrize("roles", ["rws", "aaa", "ffw"], ids=["paging", "committing and discarding", "forking"])
def test_killed_at_random_moments(rig, roles):
    rig.load(roles=roles)
    for _ in range(3):
        kill_at_random(rig, 12, 0.15)
        rig.await_progress(200)
    rig.verify()


def test_asked_to_stop_while_programs_fork(rig):
    rig.load(roles="fff", size=8 * MiB)
    for _ in range(8):
        rig.kill("host0", signal_number=signal.SIGTERM)
        rig.start_node("host0")
        rig.await_progress(100)
    rig.verify()


def test_programs_wait_however_long_it_is_away(rig):
    rig.load(roles="rwsaf")
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.outlast_grace()
    assert rig.await_problem("HOST_DOWN")["health"] == "error"
    rig.start_node("host0")
    rig.await_progress()
    rig.verify()


def test_killed_while_its_program_is_stopped(rig):
    recorder = rig.recorder(plain=True, roles="rwsa").do("work")
    for _ in range(10):
        os.kill(recorder.process.pid, signal.SIGSTOP)
        wait_until(lambda: process_state(recorder.process.pid) == "T")
        for _ in range(2):
            rig.restart("host0")
            rig.await_health()
        os.kill(recorder.process.pid, signal.SIGCONT)
        recorder.await_progress(200)
    rig.verify()


def test_paused_past_the_grace_period_it_blames_no_donor(rig):
    rig.load()
    rig.pause("host0")
    rig.outlast_grace()
    rig.resume("host0")
    rig.await_progress()
    assert "is down" not in rig.logs()["host0"]
    rig.verify()


def test_killed_during_a_repair(make_rig):
    rig = make_rig(donors=4, link="1Gbit")
    rig.load()
    rig.restart("donor0", empty=True)
    kill_at_random(rig, 10, 0.15)
    rig.await_health()
    rig.restart("donor1", empty=True)
    rig.await_progress()
    rig.verify()


def test_a_donor_dies_while_it_is_away(rig):
    rig.load()
    rig.kill("host0", "donor0")
    rig.start_node("host0")
    rig.await_progress()
    rig.verify()


def test_every_daemon_is_killed_at_once(rig):
    rig.load(roles="rwsa")
    for _ in range(5):
        rig.restart(*rig.others())
        rig.await_progress()
    rig.verify()


def test_a_reservation_outlasts_it(rig):
    rig.recorder("service", roles="r", reserve=24 * MiB, limit=0)
    rig.recorder("scan", roles="ss", size=96 * MiB, limit=0).do("work")
    for _ in range(3):
        rig.restart("host0")
        rig.recorders[1].await_progress(10000)
    assert rig.partitions("service")[0]["reserved_bytes"] == 24 * MiB
    assert rig.verify()["samples_below_reservation"] == 0


@pytest.mark.at_once
def test_killed_while_a_script_starts_programs(rig):
    script = rig.start(["bash", "-ec", "echo; until read -t 0; do test $(/bin/echo x | cat) = x; done"])
    script.stdout.readline()
    kill_at_random(rig, 30, 0.15)
    script.communicate("\n", timeout=60)
    assert script.returncode == 0
    rig.wait_for(lambda status: status["hosts"] and status["committed_bytes"] == 0)


@pytest.mark.parametrize("file, offset, word, message", [
    ("host", 0, 1, "has state format 1, but this daemon reads format {}"),
    ("host", 8, 1 << 63, "host0.state uses a feature that release"),
    ("partition-*", 1024, 1 << 63, "or end that process's run"),
], ids=["format", "host's feature", "process's feature"])
def test_state_of_another_format_is_refused_and_left_alone(rig, file, offset, word, message):
    def swap_word(number):
        with open(min((rig.memory / "host0.state").glob(file)), "r+b") as state:
            state.seek(offset)
            before = int.from_bytes(state.read(8), "little")
            state.seek(offset)
            state.write(number.to_bytes(8, "little"))
        return before

    rig.load()
    rig.kill("host0")
    current = swap_word(word)
    rig.start_node("host0")
    assert rig.await_exit("host0") != 0
    assert message.format(current) in rig.logs()["host0"]
    assert swap_word(current) == word
    rig.start_node("host0")
    rig.await_progress()
    rig.verify()


def test_a_fork_returns_though_its_child_faults_before_it_joins_the_next_daemon(rig):
    def faults():
        return {partition["pid"]: partition["faults"] for partition in rig.partitions()}

    parents = [rig.neighbour("early", 1).pid for _ in range(4)]
    for _ in range(15):
        rig.restart("host0")
        rig.await_health()
        before = faults()
        wait_until(lambda: all(faults()[pid] > before[pid] + 1 for pid in parents), what="every parent to fork again")
