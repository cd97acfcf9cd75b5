"""Whatever befalls its children, a supervisor has a daemon that serves, or else ends and says why."""

import contextlib
import ctypes
import os
import random
import shutil
import signal
import socket
import subprocess
import time

import pytest

from actors import Actor
from donors.test_ailing import problem
from hosts.test_successors import replace, starts
from hosts.test_unrelated_stalls import unread_pipe  # noqa: F401
from local_cluster import BUILD, FARFENCE, children_of, execute, of_each_thread, process_state, wait_until
from lost_cores import PTRACE_SEIZE
from record import PATIENCE
from runs import next_line, restart_host, start_host
from users import NOBODY, as_nobody

PTRACE_DETACH, PTRACE_O_TRACEEXIT, ANY_TASK, PROCESS_MRELEASE = 17, 0x40, 0x40000000, 448
libc = ctypes.CDLL(None, use_errno=True)


@pytest.fixture
def rig(make_rig):
    return make_rig(donors=2)


@pytest.fixture
def names(rig):
    """From its next start, the host has this file for /etc/hosts, and a name server that never answers."""
    names, servers = rig.dir / "hosts", rig.dir / "resolv.conf"
    names.write_text("")
    servers.write_text("nameserver 127.0.0.53\noptions timeout:30\n")
    script = f'mount --bind {names} /etc/hosts; mount --bind {servers} /etc/resolv.conf; exec "$@"'
    rig.wrap("host0", ["unshare", "--mount", "sh", "-ec", script, "sh"])
    rig.configure("host0", no_successor=False)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.53", 53))
        yield names


def start_job(rig):
    return Actor(rig, "job", "fill 16", "read", limit="4M")


def await_successor(rig):
    return wait_until(lambda: rig.successor("host0"), PATIENCE, what="a successor")


def install_copy(rig):
    """Restarts the host from a copy of the release, and returns that command."""
    for part in "bin/farfence", "lib/libfarfence.so":
        (rig.dir / "release" / part).parent.mkdir(parents=True)
        shutil.copy(BUILD / part, rig.dir / "release" / part)
    copy, command_of = rig.dir / "release/bin/farfence", rig.command_of
    rig.command_of = lambda name: [copy if word == FARFENCE else word for word in command_of(name)]
    restart_host(rig)
    await_successor(rig)
    return copy


def test_a_signal_with_no_name_is_a_death_like_another(rig):
    job = start_job(rig)
    replace(rig, signal.SIGRTMIN + 1)
    assert job.ask("read") == 0


@pytest.mark.parametrize("first_thread", ["finds its memory freed", "is stuck"])
def test_the_successor_wakes_though_the_kernel_does_not_wake_it(rig, first_thread):
    """A tracer holds that thread at the beginning of its exit."""
    job = start_job(rig)
    await_successor(rig)
    daemon = rig.pid("host0")
    rig.expect_takeover("host0")
    assert libc.ptrace(PTRACE_SEIZE, daemon, None, PTRACE_O_TRACEEXIT) == 0
    with contextlib.ExitStack() as hold:
        hold.callback(libc.ptrace, PTRACE_DETACH, daemon, None, None)
        os.kill(daemon, signal.SIGKILL)
        os.waitpid(daemon, ANY_TASK)
        if first_thread == "is stuck":
            wait_until(lambda: not rig.successor("host0") or len(children_of(rig.supervisor("host0"))) > 2)
        else:
            pidfd = os.pidfd_open(daemon)
            hold.callback(os.close, pidfd)
            wait_until(lambda: libc.syscall(PROCESS_MRELEASE, pidfd, 0) == 0)
    assert job.ask("read") == 0


def test_a_stopped_successor_is_replaced(rig):
    job = start_job(rig)
    os.kill(await_successor(rig), signal.SIGSTOP)
    replace(rig)
    assert job.ask("read") == 0


def test_a_release_that_cannot_start_costs_nothing_through_many_deaths(rig):
    installed = install_copy(rig)
    job = start_job(rig)
    installed.unlink()
    installed.write_text("#!/bin/sh\nexit 2\n")
    installed.chmod(0o755)
    successor = await_successor(rig)
    os.kill(rig.supervisor("host0"), signal.SIGUSR2)
    wait_until(lambda: "the daemon is not replaced" in rig.logs()["host0"])
    assert rig.successor("host0") == successor
    for _ in range(3):
        replace(rig)
    assert job.ask("read") == 0


def test_with_no_successor_to_be_had_status_says_so_and_the_supervisor_ends_with_the_daemon(rig):
    assert rig.wait_for(lambda status: rig.entry(status, "host0").get("successor") == "ready")
    job = start_job(rig)
    identity = rig.dir / "host0.identity"
    identity.chmod(0o777)  # No daemon starts on that.
    os.kill(await_successor(rig), signal.SIGKILL)
    assert "host0" in problem(rig.await_problem("NO_SUCCESSOR"), "NO_SUCCESSOR")
    rig._stop_sampling()
    rig.expect_takeover("host0")
    os.kill(rig.pid("host0"), signal.SIGKILL)
    assert rig.await_exit("host0") == 1
    assert all(words in rig.logs()["host0"] for words in ("other users can change", "the supervisor ends"))
    identity.chmod(0o700)
    assert start_host(rig) is None and job.ask("read") == 0


def test_a_reload_does_not_kill_a_daemon_that_has_no_successor(make_rig):
    rig = make_rig(donors=2, no_successor=True)
    os.kill(rig.pid("host0"), signal.SIGUSR2)
    wait_until(lambda: "the daemon is not replaced" in rig.logs()["host0"])
    assert rig.report_of("host0")["successor"] == "off"


def test_a_shutdown_goes_on_through_deaths_until_the_last_program_has_ended(rig, names):
    restart_host(rig, seeds=["slow.test:7400"])  # Each start waits a second for that.
    job = start_job(rig)
    supervisor = rig.supervisor("host0")
    os.kill(supervisor, signal.SIGUSR1)
    for _ in range(2):
        await_successor(rig)
        before = starts(rig)
        rig.expect_takeover("host0")
        for child in reversed(children_of(supervisor)):  # So the next one has the turn before it has started.
            os.kill(child, signal.SIGKILL)
        wait_until(lambda: starts(rig) > before, PATIENCE)
        assert job.ask("read") == 0
    job.kill()
    assert rig.await_exit("host0") == 0 and "SIGUSR1" not in rig.logs()["host0"]


def test_a_stuck_log_holds_up_no_takeover_that_has_something_to_say(unread_pipe, rig):  # noqa: F811
    path, fill = unread_pipe
    rig.wrap("host0", ["sh", "-c", 'exec "$@" >"$0" 2>&1', path])
    rig.configure("host0", no_successor=False)
    rig.restart("host0")
    rig.await_health()
    job = start_job(rig)
    rig.cli("set-host", "host0", "--cache=48M")
    fill()
    for _ in range(2):
        rig.replace_daemon("host0")
        assert job.ask("read") == 0


def test_a_slow_first_start_is_no_hang(rig):
    """Its key comes through a pipe, and late. Its successor has that key too."""
    rig.kill("host0")
    os.mkfifo(rig.dir / "slow.key")
    writer = rig.spawn(["sh", "-c", 'exec >"$0"; sleep 2; cat "$1"', rig.dir / "slow.key", rig.dir / "key"])
    assert start_host(rig, key_file=rig.dir / "slow.key") is None and writer.wait() == 0
    job = start_job(rig)
    assert "hangs" not in rig.logs()["host0"]
    replace(rig)
    assert job.ask("read") == 0


@pytest.mark.guest("6.12")
def test_silence_is_no_hang_while_one_of_the_daemons_cores_is_away(rig):
    """A real-time thread stands for the hypervisor, and a signal for a wait on that core."""
    rig._stop_sampling()
    await_successor(rig)
    daemon = rig.pid("host0")
    os.sched_setaffinity(0, {0, 1})
    for thread in of_each_thread(rig.supervisor("host0"), "comm"):
        os.sched_setaffinity(int(thread.name), {0, 1})
    execute(["sh", "-ec", "mount -t debugfs none /mnt; echo 0 > /mnt/sched/fair_server/cpu2/runtime;"
                          "echo -1 > /proc/sys/kernel/sched_rt_runtime_us"])  # Others would get a twentieth of it.
    thief = rig.spawn(["taskset", "-c", "2", "chrt", "--fifo", "99", "sh", "-c", "echo away; while :; do :; done"])
    assert next_line(thief) == "away"
    rig.expect_takeover("host0")
    os.kill(daemon, signal.SIGSTOP)
    time.sleep(3)
    assert "hangs" not in rig.logs()["host0"]
    thief.kill()
    wait_until(lambda: f"daemon {daemon} hangs" in rig.logs()["host0"])


@pytest.mark.parametrize("seed", [1, 2])
def test_a_program_is_served_after_each_burst_of_faults(unread_pipe, rig, seed):  # noqa: F811
    log, fill = unread_pipe
    settings, changes = rig.dir / "host.toml", rig.dir / "host0.identity/changes.json"
    settings.write_text("")
    rig.wrap("host0", ["sh", "-c", 'exec "$@" >"$0" 2>&1', log])
    rig.configure("host0", no_successor=False, config=settings)
    rig.restart("host0")
    rig.await_health()
    job, supervisor, dice = start_job(rig), rig.supervisor("host0"), random.Random(seed)

    def strike(signal_number):
        with contextlib.suppress(IndexError, ProcessLookupError):
            os.kill(children_of(supervisor)[dice.choice([0, 0, -1])], signal_number)

    faults = [lambda: strike(signal.SIGKILL), lambda: strike(signal.SIGTERM), lambda: strike(signal.SIGRTMIN),
              lambda: strike(signal.SIGUSR2), lambda: os.kill(supervisor, signal.SIGUSR2), fill,
              lambda: settings.write_text(dice.choice(["", "rubbish", "[host]\nuser-commit-limit = '1T'"])),
              lambda: changes.write_text(dice.choice(["{}", "rubbish"]))]
    for burst in range(12):
        for fault in dice.choices(faults, k=3):
            fault()
        if burst % 6 == 5:  # Each that hits the daemon doubles the patience.
            strike(signal.SIGSTOP)
        assert job.ask("read") == 0
    rig.wait_for(lambda status: rig.entry(status, "host0").get("successor") == "ready")
    wait_until(lambda: len(children_of(supervisor)) == 2 and "T" not in map(process_state, children_of(supervisor)))


def test_other_users_can_call_the_socket_from_the_moment_that_it_appears(rig):
    rig.kill("host0")
    job = rig.spawn([*as_nobody(rig), "echo", "served"], stderr=subprocess.PIPE, **NOBODY)
    assert "waiting for it" in job.stderr.readline()
    rig.wrap("host0", ["strace", "-D", "-o/dev/null", "-etrace=bind", "-einject=bind:delay_exit=100ms"])
    assert start_host(rig) is None
    assert next_line(job) == "served"
    assert [path.name for path in rig.socket().parent.iterdir() if path.is_socket()] == ["host0.sock"]
