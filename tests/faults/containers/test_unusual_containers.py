"""Containers whose command, mounts or life differ from the usual ones."""

import contextlib
import json
import os
import select
import shutil
import signal
import textwrap
import urllib.parse

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from containers.test_runc import PROGRAMS, await_ready
from engines import Runc, annotations_of, make_image
from fleets import problems
from local_cluster import BUILD, FARFENCE, ROOT, MiB, execute, wait_until
from repair.test_room_line import ROOM, await_line
from runs import ask, next_line, restart_host, shell

HOSTS_MANIFEST = ROOT / "packaging/kubernetes/hosts.yaml"
PAGED = annotations_of(limit="8M")
ONLY_ITS_OWN_CGROUP = """
echo $$ > "$0/cgroup.procs"
mount --bind "$0" /mnt
umount --lazy /sys/fs/cgroup/memory
mount --move /mnt /sys/fs/cgroup/memory
exec "$@"
"""


@pytest.fixture
def rig(make_rig):
    return make_rig(donor_mib=128)


@pytest.fixture
def runc(rig):
    with Runc(rig) as engine:
        yield engine


@pytest.fixture
def image(runc):
    return make_image(runc.dir / "image", PROGRAMS / "sweeper", "/bin/echo", "/bin/env", "/usr/bin/tini")


@contextlib.contextmanager
def config_of(command):
    path = command[-2] / "config.json"
    config = json.loads(path.read_text())
    yield config
    path.write_text(json.dumps(config))


def remounted(folder, options):
    """Words before a command that sees the folder mounted so."""
    return ["unshare", "--mount", "sh", "-ec",
            f'mount --bind "$0" "$0"; mount -o remount,bind,{options} "$0"; exec "$@"', folder]


def write_script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


@pytest.mark.known_bug("launcher-lands-among-arguments", shows="its arguments were .*farfence-launcher")
@pytest.mark.parametrize("start", [["tini", "echo"], ["/bin/init"]], ids=["behind tini", "named init"])
def test_a_program_gets_its_own_two_dashes(runc, image, start):
    shutil.copy("/bin/echo", image / "bin/init")
    given = runc.run(image, [*start, "start", "--", "port=80"], PAGED).stdout
    assert given == "start -- port=80\n", f"its arguments were {given}"


@pytest.mark.known_bug("health-check-ends-a-wait-for-room", shows="it started without its room")
def test_a_container_waits_for_room_through_a_health_check(rig, runc, image):
    shell(rig, "holder", reserve_room=ROOM * MiB)
    job = runc.start(image, ["echo", "started"],
                     annotations_of(name="job", reserve_room=f"{ROOM}M", wait_for_room="10min", attach="at-once"))
    await_line(rig, "job")
    runc.call("exec", job.name, "echo", check=False)
    if select.select([job.stdout], [], [], 8)[0]:  # The first in line tries every 5 s.
        assert next_line(job) != "started", "it started without its room"
    await_line(rig, "job")


@pytest.mark.known_bug("user-namespace-needs-exec-on-run", shows="it did not start: .*operation not permitted")
def test_a_user_namespace_goes_with_a_socket_on_a_noexec_mount(rig, runc, image):
    """Debian mounts /run so."""
    command = runc.command(image, ["sweeper", 16], PAGED)
    with config_of(command) as config:
        config["linux"]["namespaces"].append({"type": "user"})
        config["linux"]["uidMappings"] = config["linux"]["gidMappings"] = [
            {"containerID": 0, "hostID": 200000, "size": 2000}]
    result = execute([*remounted(rig.socket().parent, "nodev,noexec,nosuid"), *command], env=runc.env, input="",
                     check=False)
    assert result.stdout == "ready\n", f"it did not start: {result.stderr}"


@pytest.mark.known_bug("container-shares-the-machines-dev",
                       shows=r"it did not start: .*dev/farfence: read-only|it left \['farfence'\]")
@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_a_container_can_have_the_machines_dev(runc, image, mode):
    (devices := runc.dir / "dev").mkdir()
    execute(["cp", "--archive", "/dev/null", devices])
    command = runc.command(image, ["echo", "started"], PAGED)
    with config_of(command) as config:
        config["mounts"] = [mount for mount in config["mounts"] if not mount["destination"].startswith("/dev")]
        config["mounts"].append({"type": "bind", "source": str(devices), "destination": "/dev",
                                 "options": ["rbind", mode]})
    result = execute([*remounted(devices, "dev"), *command], env=runc.env, input="", check=False)
    assert result.stdout == "started\n", f"it did not start: {result.stderr}"
    left = [name for name in os.listdir(devices) if name != "null"]
    assert not left, f"it left {left}"


@pytest.mark.known_bug("first-process-dies-of-sigsegv", shows="its status was 139")
def test_a_first_process_that_is_refused_room_dies_of_sigbus(make_rig):
    with Runc(make_rig(donor_mib=32)) as runc:
        image = make_image(runc.dir / "image", PROGRAMS / "sweeper", "/usr/bin/tini")
        command = runc.command(image, ["sweeper", 128], annotations_of(commit="touch"))
        with config_of(command) as config:
            config["linux"]["seccomp"] = {"defaultAction": "SCMP_ACT_ALLOW",
                                          "syscalls": [{"names": ["swapon"], "action": "SCMP_ACT_ERRNO"}]}
        result = execute(command, env=runc.env, input="", check=False)
    assert "farfence" in result.stderr
    assert result.returncode - 128 in (signal.SIGBUS, signal.SIGKILL), f"its status was {result.returncode}"


@pytest.mark.known_bug("new-socket-folder-cuts-containers-off", shows="its fork gave ENOMEM")
def test_a_container_forks_after_the_sockets_folder_is_made_anew(rig, runc, image):
    sweeper = await_ready(runc.start(image, ["sweeper", 16], PAGED))
    assert ask(sweeper, "fork") == "ok"
    rig.kill("host0", signal_number=signal.SIGTERM)
    shutil.rmtree(rig.socket().parent)
    rig.start_node("host0")
    rig.await_health()
    assert ask(sweeper, "sweep") == "ok"
    answer = ask(sweeper, "fork")
    assert answer == "ok", f"its fork gave {answer}, and status shows {problems(rig)}"


@pytest.mark.known_bug("run-in-a-paged-container-blames-glibc", shows="it did not start: .*glibc .* is not supported")
def test_an_image_with_its_own_farfence_run_can_be_paged(rig, runc, image):
    make_image(image, FARFENCE)
    shutil.copy(BUILD / "lib/libfarfence-preload.so", image / "lib")
    result = runc.run(image, ["farfence", *rig.prefix(limit="8M")[1:], "sweeper", 16], annotations_of(name="job"),
                      shared=[rig.socket().parent], check=False)
    assert result.stdout == "ready\n", f"it did not start: {result.stderr}"


@pytest.mark.known_bug("manifest-hides-cgroups-of-version-1", shows="it did not start: .*cannot see whether")
def test_the_manifests_daemon_grants_a_reservation_on_cgroups_of_version_1(make_rig):
    """There runc shows a container only its own cgroup, even if it is privileged."""
    with made_or_skipped(MemoryCgroup, 1024) as pod:
        if not pod.is_v1:
            pytest.skip("needs cgroups of version 1")
        rig = make_rig()
        if "path: /sys/fs/cgroup" not in HOSTS_MANIFEST.read_text():
            rig.wrap("host0", ["unshare", "--mount", "sh", "-ec", ONLY_ITS_OWN_CGROUP, pod.path])
        try:
            restart_host(rig)
            with Runc(rig) as runc:
                image = make_image(runc.dir / "image", PROGRAMS / "sweeper")
                result = runc.run(image, ["sweeper", 16], annotations_of(reserve="16M"), memory_mib=128, check=False)
        finally:
            rig.kill("host0")
    assert result.stdout == "ready\n", f"it did not start: {result.stderr}"


@pytest.mark.known_bug("manifest-offers-nothing-on-ipv6", shows="it calls https://fd00::1:443/")
def test_the_manifest_offers_resources_to_a_server_on_ipv6(rig, tmp_path):
    """A script stands for curl, and notes the last of its words."""
    script = textwrap.dedent(HOSTS_MANIFEST.read_text().partition("- |\n")[2].partition("\n          env:")[0])
    for name in "CACHE", "ROOM", "NODE":
        script = script.replace(f"$({name})", name)
    script = script.replace("/var/run/secrets/kubernetes.io/serviceaccount", str(tmp_path))
    (tmp_path / "token").touch()
    write_script(tmp_path / "curl", 'for word; do :; done; echo "$word" > draft; mv draft url')
    rig.spawn(["sh", "-c", script], env={"PATH": f"{tmp_path}:/usr/bin", "KUBERNETES_SERVICE_HOST": "fd00::1",
                                         "KUBERNETES_SERVICE_PORT": "443"})
    wait_until((tmp_path / "url").exists)
    url = (tmp_path / "url").read_text()
    assert urllib.parse.urlsplit(url).netloc == "[fd00::1]:443", f"it calls {url}"
