"""Faults that are aimed at moments which chance seldom hits."""

import signal
import time

from hosts.test_successors import replace
from local_cluster import of_each_thread, wait_until
from record import PATIENCE

MADVISE, MUNLOCK, MLOCK2 = 28, 150, 325


def soon(condition, seconds):
    """Whether it comes true in that time. wait_until looks too seldom."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.0002)
    return True


def stop_in_call(process, number):
    """Stops it at the end of that system call, in any thread but farfence's own."""
    def is_stopped():
        assert process.poll() is None, f"the program ended with status {process.returncode}"
        return all(stat.rpartition(") ")[2][0] == "T" for stat in of_each_thread(process.pid, "stat").values())

    def is_caught():
        process.send_signal(signal.SIGSTOP)
        assert soon(is_stopped, PATIENCE), "the program does not stop"
        names = of_each_thread(process.pid, "comm")
        calls = of_each_thread(process.pid, "syscall")
        if any(call.split()[0] == str(number) and "farfence" not in names[thread] for thread, call in calls.items()):
            return True
        process.send_signal(signal.SIGCONT)
        return False

    assert soon(is_caught, PATIENCE), f"no stop came in system call {number}"


def take_over_during_call(rig, recorder, number, signal_number=signal.SIGKILL):
    """The new daemon has rebuilt its tables, and warmed what it would, before the call goes on."""
    stop_in_call(recorder.process, number)
    replace(rig, signal_number)
    wait_until(lambda: rig.cli("is-warm", recorder.name, check=False).returncode == 0, PATIENCE, what="warming to end")
    recorder.process.send_signal(signal.SIGCONT)


def return_old_store(rig, dice, donor, old):
    """The donor restarts with that store, and the host hears the others again at about the same moment."""
    others = [other for other in rig.donors if other != donor]
    is_cut = dice.random() < 0.5
    if is_cut:
        rig.cut(rig.hosts, rig.donors)
    for other in [] if is_cut else others:
        rig.pause(other)
    rig.kill(donor)
    old.replace(rig.store(donor))
    time.sleep(dice.uniform(1.5, 2.5))  # So that the host has given its verdicts.
    log = rig.dir / "host0.log"
    returns = log.read_text().count(f"{donor} is up")
    rig.revive(donor) if is_cut else rig.start_node(donor)
    if is_cut:
        return rig.heal()
    soon(lambda: log.read_text().count(f"{donor} is up") > returns, 2)
    for other in others:
        rig.resume(other)


def destroy_once_allowed(rig, donor):
    wait_until(lambda: rig.cli("ok-to-stop", donor, check=False).returncode == 0, PATIENCE, what="leave to stop")
    rig.restart(donor, empty=True)
