"""Unchanged images get far memory from farfence-runc, under Debian's runc and podman."""

import json
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from engines import Podman, Runc, annotations_of, dockers_profile, make_image
from local_cluster import BUILD, MiB, execute

PROGRAMS = BUILD / "tests" / "programs"
NOBODY = 65534


@pytest.fixture
def cluster(make_rig):
    return make_rig(user_reserve_limit="16M", reservations="named=24M@daemon")


@pytest.fixture(scope="module")
def image():
    with tempfile.TemporaryDirectory(prefix="farfence-test-") as place:
        os.chmod(place, 0o755)
        source = Path(place, "musl.c")
        source.write_text('#include <stdio.h>\nint main(void) { puts("musl"); }')
        execute(["musl-gcc", source, "-o", source.with_suffix("")])
        root = make_image(Path(place, "image"), PROGRAMS / "sweeper", PROGRAMS / "static_sweeper", "/bin/sh",
                          "/bin/env", source.with_suffix(""))
        shutil.copy("/lib/ld-musl-x86_64.so.1", root / "lib")
        yield root


@pytest.fixture
def runc(cluster):
    with Runc(cluster) as engine:
        yield engine


@pytest.fixture(scope="module")
def downloaded_profile():
    """Its scope puts it before the cluster, whose network has no way out."""
    dockers_profile()


@pytest.fixture
def podman(downloaded_profile, cluster):
    with Podman(cluster) as engine:
        yield engine


def ask(sweeper, *commands):
    for command in commands:
        print(command, file=sweeper.stdin, flush=True)
        assert sweeper.stdout.readline() == "ok\n", command


def await_ready(sweeper):
    assert sweeper.stdout.readline() == "ready\n"
    return sweeper


def finish(*sweepers):
    for sweeper in sweepers:
        sweeper.stdin.close()
        assert sweeper.wait(60) == 0


def test_a_program_outgrows_its_container_and_outlives_the_daemon(cluster, runc, image):
    assert runc.run(image, ["sweeper", 96], {}, memory_mib=64, check=False).returncode == 137
    sweeper = await_ready(runc.start(image, ["sweeper", 96], annotations_of(name="graph", reserve="16M", limit="16M"),
                                     memory_mib=64, user=NOBODY))
    ask(sweeper, "sweep", "purge")
    cluster.restart("host0")
    ask(sweeper, "fork", "sweep")
    cluster.await_health()
    [partition] = cluster.wait_for(lambda status: len(status["hosts"][0]["partitions"]) == 1)["hosts"][0]["partitions"]
    assert (partition["name"], partition["reserved_bytes"]) == ("graph", 16 * MiB)
    assert partition["committed_bytes"] >= 96 * MiB
    finish(sweeper)


def test_top_and_the_metrics_name_the_container_and_its_pod(cluster, runc, image):
    of_kubernetes = {f"io.kubernetes.cri.{key}": value for key, value in
                     [("sandbox-namespace", "analytics"), ("sandbox-name", "graph-0"), ("container-name", "store")]}
    sweeper = await_ready(runc.start(image, ["sweeper", 16], annotations_of(name="graph") | of_kubernetes))
    cluster.restart("host0")
    ask(sweeper, "sweep")
    cluster.await_health()
    assert cluster.cli("top", "--interval", "10ms").stdout.count("graph in analytics/graph-0/store") == 2
    assert ('farfence_partition_container_processes{host="host0",partition="graph",workload_container="store",'
            'workload_pod="analytics/graph-0"} 1') in cluster.cli("metrics", "--once").stdout
    for typed in ["store", "graph-0", "analytics/graph-0", "analytics/graph-0/store"]:
        assert cluster.cli("explain", typed).stdout.startswith("graph on host0")
    assert cluster.cli("explain", "ph-0", check=False).returncode != 0
    finish(sweeper)


def test_a_container_without_annotations_is_untouched(runc, image):
    command = runc.command(image, ["env"], {"other/name": "graph"})
    config = command[-2] / "config.json"
    before = config.read_bytes()
    assert "farfence" not in execute(command, env=runc.env).stdout.lower()
    assert config.read_bytes() == before


def test_a_bundle_can_be_run_again_with_other_annotations(cluster, runc, image):
    command = runc.command(image, ["sweeper", 16], annotations_of(name="first"))
    execute(command, env=runc.env, input="")
    for annotations, names in (annotations_of(name="second"), ["second"]), ({}, []):
        sweeper = await_ready(runc.start(image, None, annotations, bundle=command[-2]))
        cluster.wait_for(lambda status: [one["name"] for one in status["hosts"][0]["partitions"]] == names)
        finish(sweeper)


@pytest.mark.parametrize("program, annotations, status, reason", [
    ("static_sweeper", {"limit": "8M"}, 126, "/bin/static_sweeper is statically linked"),
    ("musl", {"limit": "8M"}, 126, "/bin/musl does not use glibc"),
    ("absent", {"limit": "8M"}, 127, "absent: command not found"),
    ("sweeper", {"reserve": "1G"}, 125, "the host daemon refuses"),
    ("sweeper", {"limit": "lots"}, 1, "farfence/limit: "),
    ("sweeper", {"socket": "/etc/passwd"}, 1, "there is no annotation farfence/socket")])
def test_what_cannot_be_paged_is_refused_at_its_start(runc, image, program, annotations, status, reason):
    result = runc.run(image, [program, 16], annotations_of(**annotations), check=False)
    assert (result.returncode, result.stdout) == (status, "")
    assert reason in result.stderr


def test_annotations_grant_only_what_the_containers_user_may_have(runc, image):
    for options, reason in ({"reserve": "20M"}, "lets a user reserve 16 MiB"), ({"name": "named"}, "is for user"):
        assert reason in runc.run(image, ["env"], annotations_of(**options), user=NOBODY, check=False).stderr
    runc.run(image, ["env"], annotations_of(name="named"), user=1)


def test_a_folder_that_holds_more_than_the_socket_is_not_mounted(cluster, runc, image):
    cluster.socket().with_name("secret").write_text("key")
    result = runc.run(image, ["env"], annotations_of(limit="8M"), check=False)
    assert result.returncode == 1 and "secret: the host daemon's socket needs a folder of its own" in result.stderr


def test_exec_joins_the_run_and_needs_no_daemon_while_it_is_small(cluster, runc, image):
    first = await_ready(runc.start(image, ["sweeper", 16], annotations_of(name="graph", limit="8M")))
    second = await_ready(cluster.spawn([*runc.program, "exec", "--user", NOBODY, first.name, "sweeper", 16]))
    [run] = json.loads(cluster.cli("top", "--json", "--interval", "10ms").stdout)["runs"]
    assert (run["name"], run["processes"], run["unpaged_processes"]) == ("graph", 2, 0)
    finish(second)

    cluster.kill("host0")
    for *argv, output in ("sh", "-c", "echo small", "small"), ("musl", "musl"), ("static_sweeper", 1, "ready"):
        assert runc.call("exec", first.name, *argv, input="").stdout == output + "\n"
    assert "would lack the container's far memory" in runc.call("checkpoint", first.name, check=False).stderr
    cluster.start_node("host0")
    finish(first)


def test_an_ordinary_user_can_run_it(cluster, image):
    with Runc(cluster) as runc:
        for file in "bin/farfence-runc", "lib/farfence-launcher", "lib/libfarfence-preload.so":
            (runc.dir / file).parent.mkdir(exist_ok=True)
            shutil.copy(BUILD / file, runc.dir / file)
        os.chown(runc.dir, NOBODY, NOBODY)
        as_nobody = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
                     runc.dir / "bin/farfence-runc", "--root", runc.dir / "state"]
        execute([*as_nobody, "spec", "--rootless", "--bundle", runc.dir])
        config = json.loads((runc.dir / "config.json").read_text())
        config["linux"]["namespaces"].append({"type": "network"})
        (runc.dir / "config.json").write_text(json.dumps(config))
        command = runc.command(image, ["sweeper", 32], annotations_of(limit="8M"), bundle=runc.dir)
        sweeper = await_ready(cluster.spawn([*as_nobody, *command[3:]], env=runc.env))
        ask(sweeper, "fork", "sweep")
        assert cluster.partitions("sweeper")[0]["pages_written"] > 0
        finish(sweeper)


@pytest.mark.parametrize("options", [
    ["--user=1000", "--read-only", "--cap-drop=all", "--security-opt=no-new-privileges"],
    ["--uidmap=0:200000:2000", "--gidmap=0:200000:2000", "--init", "--init-path=/usr/bin/tini-static"]],
    ids=["confined", "user namespace"])
def test_podman_with_dockers_profile(cluster, podman, image, options):
    """Paging takes mbind, and a paged shell starts a static program with personality. The profile forbids both."""
    script = "static_sweeper 1 </dev/null >/dev/null && exec sweeper 32"
    sweeper = await_ready(podman.start(podman.add_image(image), ["sh", "-c", script],
                                       annotations_of(name="graph", limit="8M", attach="at-once"), options=options))
    cluster.restart("host0")
    ask(sweeper, "sweep", "fork")
    guest = await_ready(cluster.spawn([*podman.program, "exec", "-i", sweeper.name, "sweeper", 16], env=podman.env))
    ask(guest, "sweep")
    cluster.await_health()
    assert sum(partition["pages_written"] > 0 for partition in cluster.partitions("graph")) == 2
    finish(guest, sweeper)


def test_a_container_can_look_ahead(podman, image):
    """The image has no Zydis, and the profile forbids two calls of looks. A process that cannot look says so."""
    script = 'echo sweep | sweeper 32 && while read -r line; do echo "$line"; done </proc/self/maps'
    result = podman.run(podman.add_image(image), ["sh", "-c", script], annotations_of(limit="8M", look_ahead="true"))
    assert result.stdout.startswith("ready\nok\n") and "farfence" not in result.stderr
    assert "/dev/farfence/lib/look-ahead/libZydis" in result.stdout


def test_podman_shows_why_an_annotation_is_refused(podman, image):
    result = podman.run(podman.add_image(image), ["env"], annotations_of(reserv="1G"), check=False)
    assert result.returncode != 0 and "there is no annotation farfence/reserv;" in result.stderr
