"""The package and the recipes of docs/deploy.md, under systemd and Docker. This machine is the host and a donor."""

import json
import re
from pathlib import Path

import pytest

from local_cluster import ROOT, execute, wait_until
from manual import recipe

# Holds more than its limit. It checks all of that again whenever it is given a line.
HOLDER = """import sys
memory = bytearray(b"far") * 2**22
while True:
    print("right" if memory.count(b"far") == 2**22 else "WRONG", flush=True)
    if not sys.stdin.readline():
        break
"""
CONFIGURATION = """seeds = ["127.0.0.1:7400", "127.0.0.2:7400"]

[donor]
listen = "127.0.0.1:7400"
size = "1GiB"
store = "/dev/shm/first-store"

[host]
listen = "127.0.0.1:7401"
cache = "256MiB"
reservations = ["graph=4MiB@analytics"]
"""


def shell(command, **how):
    return execute(["bash", "-euc", command], timeout=280, cwd=ROOT, **how)


@pytest.fixture(scope="module", autouse=True)
def fleet():
    shell("apt-get install --yes ./dist/farfence_*.deb ./dist/farfence-dbgsym_*.ddeb; useradd analytics;"
          "mkdir -p /etc/farfence; farfence keygen /etc/farfence/cluster.key;"
          "farfence admit - | install -m 600 /dev/stdin /etc/farfence/donor.key;"
          "farfence keygen --operator /etc/farfence/operator.key > /etc/farfence/operators")
    Path("/etc/farfence/farfence.toml").write_text(CONFIGURATION)
    Path("/usr/local/lib/holder.py").write_text(HOLDER)
    shell("systemd-run --unit second-donor --service-type notify farfence donor --name second --failure-domain second"
          " --listen 127.0.0.2:7400 --store /dev/shm/second-store;"
          "systemctl enable --now farfence-donor farfence-host farfence-metrics")
    wait_until(lambda: shell("farfence doctor", check=False).returncode == 0, timeout=120)
    yield
    print(shell("journalctl --unit 'farfence-*' --unit graph --lines 30").stdout)
    shell("systemctl stop second-donor; apt-get purge --yes farfence; ! systemctl is-active farfence-host")


def test_the_units_run():
    print(shell("cat /etc/debian_version; stat --file-system --format %T /sys/fs/cgroup; farfence doctor").stdout)
    for unit in "donor", "host", "metrics":
        assert shell(f"systemctl is-active farfence-{unit}").stdout == "active\n"


def host_property(name):
    return shell(f"systemctl show --value --property {name} farfence-host").stdout.strip()


def daemon_pid():
    return json.loads(shell("farfence status --json").stdout)["hosts"][0]["pid"]


def hang_the_host():
    shell("systemctl kill --signal=STOP farfence-host")
    wait_until(lambda: host_property("NRestarts") == "1", timeout=200, what="the watchdog")


def test_a_service_outlives_restarts_of_the_daemons_and_a_hang():
    unit = recipe("Run a service under systemd", "ini").replace("/usr/local/bin/graph-service",
                                                                "/usr/bin/python3 /usr/local/lib/holder.py")
    Path("/etc/systemd/system/graph.service").write_text(
        unit.replace("--name graph", "--name graph --limit 8M")
        + "MemoryKSM=yes\nStandardInput=file:/run/questions\nStandardOutput=append:/run/answers\n")
    shell("mkfifo /run/questions; touch /run/answers; systemctl daemon-reload")
    with open("/run/questions", "r+b", buffering=0) as questions:
        shell("systemctl start graph")
        for count, daemon in enumerate(["host", "donor", "host", None], 1):
            wait_until(lambda: Path("/run/answers").read_text(), timeout=120)
            shell(f"systemctl restart farfence-{daemon}") if daemon else hang_the_host()
            questions.write(b"\n")
            wait_until(lambda: len(Path("/run/answers").read_text().split()) > count, timeout=120)
        for count, command in enumerate(["systemctl reload farfence-host", "kill -KILL {}"], 5):
            old, supervisor = wait_until(daemon_pid, timeout=120), host_property("MainPID")
            shell(command.format(old))
            wait_until(lambda: daemon_pid() not in (old, None), timeout=120)
            questions.write(b"\n")
            wait_until(lambda: len(Path("/run/answers").read_text().split()) > count, timeout=120)
            assert host_property("MainPID") == supervisor
        [service] = json.loads(shell("farfence top --json").stdout)["partitions"]
        assert service["pages_read"] > 0
    assert Path("/run/answers").read_text().split() == ["right"] * 7


def test_an_ordinary_users_script_uses_sudo_su_and_mount():
    Path("/etc/sudoers.d/analytics").write_text("analytics ALL=NOPASSWD: ALL\n")
    shell("mkdir /scratch; echo 'scratch /scratch tmpfs user,noauto' >> /etc/fstab; echo root:secret | chpasswd")
    Path("/usr/local/lib/nightly.sh").write_text("""
        sudo id --user
        echo secret | su --command 'id --user'
        mount /scratch; findmnt --noheadings --output SOURCE /scratch; umount /scratch
        python3 -c 'heap = bytes(2**25); print(open("/proc/self/status").read().count("Seccomp:\\t2"))'
        python3 /usr/local/lib/holder.py < /dev/null""")
    script = shell("farfence run --limit 8M -- sh -e /usr/local/lib/nightly.sh", user="analytics")
    assert script.stdout.split() == ["0", "0", "scratch", "1", "right"]


def test_a_program_in_a_container():
    shell("systemctl start docker; tar --create --directory / bin lib lib64 | docker import - analytics-image")
    # This machine's /usr stands in for an image that has the package.
    command = recipe("Run a program in a container", "sh")
    command = command.replace("docker run", "docker run --network none -v /usr:/usr:ro")
    command = command.replace("-- ./scan", "--limit 8M -- python3 /usr/local/lib/holder.py")
    assert shell(command, input="").stdout == "right\n"
    refused = shell(command.replace("--security-opt seccomp=seccomp.json", ""), check=False)
    assert refused.returncode != 0 and "mbind" in refused.stderr


def test_numactl_places_local_memory_but_not_far_memory():
    show = "x = b'1' * 2**24; print(open('/proc/self/numa_maps').read())"
    shell("taskset --all-tasks --pid --cpu-list 0 " + str(daemon_pid()))
    maps = shell(f'numactl --membind 1 farfence run --attach at-once -- python3 -c "{show}"').stdout.splitlines()
    far = [line for line in maps if line.startswith("68")]
    assert sum(int(pages) for line in far for pages in re.findall(r" N0=(\d+)", line)) >= 4096
    assert any(" stack " in line and " N1=" in line for line in maps)


def test_pythons_warning_at_fork_can_be_silenced():
    fork = "farfence run --attach at-once -- python3 -c 'import os; os.fork() and os.wait()'"
    assert "is multi-threaded" in shell(f"PYTHONWARNINGS= {fork}").stderr
    assert shell(f"PYTHONWARNINGS='ignore:This process:DeprecationWarning' {fork}").stderr == ""
