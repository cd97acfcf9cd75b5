"""An orderly shutdown returns a host's room. After a crash that takes an operator, or a setting."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from hosts.test_identity import KERNEL_BOOT, Machines
from local_cluster import FARFENCE, ROOT, MiB, execute, wait_until
from record import PATIENCE
from reports.test_unseen_nodes import assert_alert_fires
from runs import next_line, start_host

UNIT = ROOT / "packaging/systemd/farfence-host.service"
# Told to stop, it takes its time, has a child check its memory, and then checks that itself.
SAVER = """
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
memory = bytearray(b"far") * 2**23
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(0.5)
if os.fork() == 0:
    os._exit(memory.count(b"far") != 2**23)
os.execv("/bin/echo", ["echo", "saved" if os.wait()[1] == 0 and memory.count(b"far") == 2**23 else "wrong"])
"""


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(Machines, donors=3)


def stop_as_systemd_does(rig, system_state):
    """With the unit's own ExecStop, and a stand-in for systemctl."""
    systemctl = rig.dir / "systemctl"
    systemctl.write_text(f'#!/bin/sh\ntest "$*" = is-system-running && echo {system_state}')
    systemctl.chmod(0o755)
    command = re.search("^ExecStop=-(.*)", UNIT.read_text(), re.MULTILINE)[1].replace("$$", "$")
    main = rig.supervisor("host0")
    execute(["sh", "-c", command], env={"PATH": f"{rig.dir}:/usr/bin:/bin", "MAINPID": str(main)})
    os.kill(main, signal.SIGTERM)


def command_to_free_boots(rig):
    """As the list of ended boots advises it."""
    return ["free-ended-boots", *rig.cli("free-ended-boots", check=False).stderr.split()[-3:]]


def crash(rig, host=0):
    """With a program of 32 MiB. Returns the ended boot's name."""
    name = f"host{host}"
    doomed, identity = rig.recorder(host=host), rig.await_up(name)
    rig.kill(name)
    doomed.kill()
    rig.start_node(name, empty=True)
    wait_until(lambda: identity in rig.problem("ENDED_BOOTS"))
    return f"{name}@{identity}"


def test_a_daemon_that_is_stopped_with_its_programs_leaves_no_page(rig):
    """It learns of their end and its own at once, and a third of its messages are lost."""
    programs = [rig.recorder(f"program{number}") for number in range(3)]
    rig.pause("host0")
    for program in programs:
        program.kill()
    rig._filter([f"{rig._between(['host0'], rig.donors)} udp dport != 7400 numgen inc mod 3 == 0 drop;"])
    os.killpg(rig.supervisor("host0"), signal.SIGTERM)
    rig.resume("host0")
    assert rig.await_exit("host0") == 0
    assert rig.status_of_all_donors()["committed_bytes"] == 0
    rig.heal()
    rig.start_node("host0", empty=True)
    assert len(rig.wait_for(lambda status: status["health"] == "ok")["hosts"]) == 1


def test_a_restart_waits_for_no_program_and_frees_none_of_its_pages(rig):
    rig.load()
    stop_as_systemd_does(rig, "running")
    assert rig.await_exit("host0") == 0
    assert start_host(rig) is None
    rig.verify()


@pytest.mark.at_once
def test_at_a_shutdown_the_daemon_outlasts_its_programs(rig):
    program = rig.start([sys.executable, "-c", SAVER], limit="8M", name="saver")
    assert next_line(program) == "ready"
    stop_as_systemd_does(rig, "stopping")
    program.terminate()
    wait_until(lambda: program.poll() is not None or rig.daemon("host0").poll() is not None, PATIENCE)
    assert next_line(program, 5) == "saved"
    assert rig.await_exit("host0") == 0
    assert "saver" in rig.logs()["host0"]
    assert rig.status_of_all_donors()["committed_bytes"] == 0


@pytest.mark.skipif(not Path("/lib/systemd/systemd").exists(), reason="needs systemd")
def test_systemd_stops_sessions_and_containers_before_the_daemon(rig):
    units = rig.dir / "units"
    units.mkdir()
    shutil.copy(UNIT, units)
    (units / "docker.service").write_text("[Unit]\nAfter=network-online.target\n[Service]\nExecStart=/bin/true\n")
    (units / "all.target").write_text(f"[Unit]\nWants={UNIT.name} docker.service systemd-user-sessions.service\n")
    execute(["chmod", "-R", "a+rX", units])
    plan = execute(["setpriv", "--reuid=65534", "/lib/systemd/systemd", "--test", "--system", "--unit=all.target",
                    "--no-pager"], env={**os.environ, "SYSTEMD_UNIT_PATH": f"{units}:"})
    own = plan.stdout.split(f"-> Unit {UNIT.name}:")[1].split("-> Unit ")[0]
    assert "Before: docker.service" in own and "Before: systemd-user-sessions.service" in own
    assert "ordering cycle" not in plan.stderr


def test_one_command_frees_what_crashed_hosts_left(own_network, make_cluster):
    """One donor is away meanwhile, and one host's daemon is only stopped."""
    rig = make_cluster(Machines, donors=3, hosts=3)
    rig.recorder("bystander", host=2)
    boots = [crash(rig, host) for host in (0, 1)]
    assert_alert_fires(rig, "FarfenceEndedBoots")
    assert "free-ended-boots" in rig.problem("ENDED_BOOTS")
    assert "free-ended-boots" in rig.cli("ok-to-stop", "donor0", check=False).stdout
    rig.kill("host2")
    listing = rig.cli("free-ended-boots", check=False)
    assert listing.returncode == 1 and listing.stdout.splitlines() == [f"{boot} has 32 MiB." for boot in boots]
    status = rig.status_of_all_donors()
    assert (status["ended_boot_bytes"], status["committed_bytes"]) == (64 * MiB, 192 * MiB)

    rig.pause("donor2")
    assert "not told: donor2" in rig.cli("free-ended-boots", "--force", "--boots", ",".join(boots)).stderr
    rig.resume("donor2")
    rig.status_of_all_donors()
    rig.cli("free-ended-boots", "--force", "--boots", ",".join(boots))
    rig.start_node("host2")
    rig.wait_for(lambda status: status["health"] == "ok" and status["committed_bytes"] == 64 * MiB)
    rig.verify()


def test_it_refuses_a_boot_that_donors_still_hear(rig):
    """Port 0 lets twins run together. The operator cannot reach the first, and donors heard the second last."""
    first = rig.add_host(cache="16M", listen="127.0.2.9:0")
    port = wait_until(lambda: re.search(r"listens on 127.0.2.9:(\d+)", rig.logs()[first]))[1]
    rig.recorder(host=1)
    rig._filter([f"ip daddr 127.0.2.9 udp dport {port} drop;"])
    rig.pause(first)
    rig.wrap("host2", rig.with_new(KERNEL_BOOT))
    rig.add_host(cache="16M", listen="127.0.2.9:0", identity_dir=rig.image_of(first))
    rig.await_problem("ENDED_BOOTS")
    command = rig.spawn([FARFENCE, *command_to_free_boots(rig), *rig._fleet_flags()], stderr=subprocess.STDOUT)
    assert next_line(command).startswith("host1@")
    rig.resume(first)
    assert command.wait(PATIENCE) == 1 and "still hears" in command.stdout.read()
    rig.heal()
    rig.verify()


def test_donors_that_are_set_to_free_them_need_no_operator(rig):
    for donor in rig.donors:
        rig.configure(donor, free_ended_boots=True)
    rig.restart(*rig.donors)
    rig.await_health()
    crash(rig)
    rig.recorder()
    rig.wait_for(lambda status: status["health"] == "ok" and status["committed_bytes"] == 64 * MiB)
    rig.verify()
