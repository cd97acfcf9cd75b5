"""The manifests, under a real API server and scheduler, and in a guest under a real kubelet and containerd."""

import copy
import hashlib
import json
import os
import shutil
import tarfile
from pathlib import Path

import pytest

from engines import RUNC, make_image
from kubernetes import ADDRESS, MANIFESTS, ControlPlane
from local_cluster import BUILD, FARFENCE, IN_A_GUEST, MiB, execute, wait_until
from rig import Rig

pytestmark = pytest.mark.skipif("FARFENCE_KUBERNETES" not in os.environ and not IN_A_GUEST,
                                reason="run `scripts/test kubernetes`")


def varied(pod, name, annotations=None, **spec):
    pod = copy.deepcopy(pod)
    pod["metadata"]["name"] = name
    pod["metadata"]["annotations"] |= {f"farfence/{key}": value for key, value in (annotations or {}).items()}
    pod["spec"] |= spec
    return pod


def test_the_scheduler_counts_what_pods_reserve(make_rig):
    rig = make_rig()
    with ControlPlane(rig.spawn) as plane:
        plane.deploy(rig.dir)
        example = plane.example()

        def refusal_of(pod):
            return plane.create(pod, "--dry-run=server", check=False).stderr

        wait_until(lambda: "need runtimeClassName" in refusal_of(varied(example, "pod", runtimeClassName=None)))
        for annotations, reason in [({"containers": "grpah"}, "must name"), ({"containers": ""}, "must name"),
                                    ({"reserve": "16G"}, "as in 512Mi"), ({"reserve": "17Gi"}, "farfence/cache"),
                                    ({"headroom": "1Mi"}, "farfence/cache"),
                                    ({"reserve-room": "1Ti"}, "farfence/room")]:
            assert reason in refusal_of(varied(example, "pod", annotations))

        offer = {"cpu": "64", "memory": "3Ti", "pods": "9", "farfence/cache": "40Gi", "farfence/room": "1Ti"}
        plane.create({"apiVersion": "v1", "kind": "Node", "status": {"capacity": offer},
                      "metadata": {"name": "node", "labels": {"farfence/host": "true", "farfence/donor": "true"}}})
        plane.kubectl("taint", "node", "node", "node.kubernetes.io/not-ready-")
        for name in "first", "second", "third":
            plane.create(varied(example, name))
        wait_until(lambda: "Insufficient farfence/cache" in str(plane.get("pod", "third")["status"]))
        wait_until(lambda: [pod["spec"].get("nodeName") for pod in plane.get("pods", "-A")["items"]].count("node") == 4,
                   what="two pods, and both daemons', to be placed")
        assert "farfence/cache" in plane.kubectl("annotate", "--overwrite", "pod", "first", "farfence/reserve=20Gi",
                                                 check=False).stderr
        assert "only on its own node" in plane.kubectl(
            "patch", "node", "node", "--subresource=status", "--patch", '{"status": {"capacity": {"pods": "1"}}}',
            "--as=system:serviceaccount:farfence:farfence-host", "--as-group=system:masters", check=False).stderr


def import_image(place, name, programs, command):
    """Gives containerd an archive such as `docker save` writes."""
    make_image(place / "root", *programs)
    with tarfile.open(place / "layer.tar", "w") as layer:
        layer.add(place / "root", ".")
    shutil.rmtree(place / "root")
    digest = hashlib.sha256((place / "layer.tar").read_bytes()).hexdigest()
    (place / "config.json").write_text(json.dumps({
        "architecture": "amd64", "os": "linux", "config": {"Cmd": command, "Env": ["PATH=/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{digest}"]}}))
    (place / "manifest.json").write_text(json.dumps(
        [{"Config": "config.json", "RepoTags": [f"localhost/{name}:local"], "Layers": ["layer.tar"]}]))
    execute(["sh", "-c", "tar -c * | ctr --namespace k8s.io images import -"], cwd=place, timeout=600)
    shutil.rmtree(place)


def start_node(plane, place):
    """In the guest, whose /run is in memory."""
    (place / "networks").mkdir()
    (place / "networks/pods.conf").write_text(json.dumps({
        "cniVersion": "0.4.0", "name": "pods", "type": "ptp",
        "ipam": {"type": "host-local", "subnet": "10.97.0.0/24"}}))
    runtime = (MANIFESTS / "containerd.toml").read_text().replace("/usr/bin/farfence-runc", str(RUNC))
    (place / "containerd.toml").write_text(f"""
        version = 2
        root = "/run/containerd-root"
        [plugins."io.containerd.grpc.v1.cri"]
        sandbox_image = "localhost/pause:local"
        cni = {{bin_dir = "/usr/lib/cni", conf_dir = "{place}/networks"}}
        [plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
        runtime_type = "io.containerd.runc.v2"
        {runtime.replace("SystemdCgroup = true", "")}""")
    plane.start("containerd", "--config", place / "containerd.toml")
    wait_until(Path("/run/containerd/containerd.sock").exists)
    import_image(place / "image", "pause", ["/bin/busybox"], ["busybox", "sleep", "inf"])
    import_image(place / "image", "farfence", [FARFENCE, "/bin/sh", "/bin/cat", "/bin/curl", "/bin/sleep"], None)
    import_image(place / "image", "graph-service", [BUILD / "tests/programs/sweeper"], ["sweeper", "96"])
    (place / "kubelet.json").write_text(json.dumps({
        "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration", "resolvConf": "",
        "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
        "authorization": {"mode": "AlwaysAllow"}, "localStorageCapacityIsolation": False,
        "makeIPTablesUtilChains": False, "evictionHard": {"memory.available": "1Mi"}}))
    plane.start("kubelet", f"--kubeconfig={plane.config}", f"--config={place}/kubelet.json", "--root-dir=/run/kubelet",
                f"--hostname-override={ADDRESS}", f"--node-ip={ADDRESS}",
                "--node-labels=farfence/host=true,farfence/donor=true")


@pytest.mark.timeout(3000)
@pytest.mark.guest("6.18", modules=["veth"], cores=4, mib=5120, qemu=["-cpu", "max,cx16=off"])
def test_a_pod_outgrows_its_limit_and_outlives_both_daemons_pods(make_cluster, tmp_path):
    """Under QEMU 7.2, this guest's kernel has crashed with garbled flags just after a cmpxchg16b."""
    rig = make_cluster(Rig, donors=3, donor_mib=512, latency="0")
    Path("/etc/machine-id").write_text("0123456789abcdef" * 2 + "\n")
    execute(["sh", "-c", "hostname node; mkdir /dev/pts; mount -t devpts pts /dev/pts; mount --make-rshared /; "
             "mount --mkdir -t tmpfs -o mode=700 store /var/lib/farfence-store"])
    execute(["install", "-D", "--mode=600", rig.dir / "donor.key", "/var/lib/farfence/donor.key"])
    with ControlPlane(rig.spawn) as plane:
        start_node(plane, tmp_path)
        plane.deploy(rig.dir, {'"10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"': f'"{rig.address("donor0")}"',
                               "64GiB": "64MiB", "2TiB": "500MiB", "2090Gi": "512Mi", 'cpu: "2"': 'cpu: "1"',
                               "48Gi": "48Mi", "100Gi": "200Mi"})

        def await_pods(count):
            def are_ready():
                pods = plane.get("pods", "-A")["items"]
                states = [one for pod in pods for one in pod["status"].get("containerStatuses", [])]
                assert not any(state["restartCount"] for state in states), [
                    plane.kubectl("logs", "-n", pod["metadata"]["namespace"], pod["metadata"]["name"],
                                  "--all-containers", check=False).stdout for pod in pods]
                return sum(state["ready"] for state in states) == count

            wait_until(are_ready, 100, f"{count} containers")

        await_pods(3)
        plane.kubectl("taint", "node", ADDRESS, "node.kubernetes.io/not-ready-")  # Its controller does not run.
        pod = varied(plane.example(), "graph", {"reserve": "16Mi", "reserve-room": "32Mi"})
        pod["spec"]["containers"][0] |= {"stdin": True, "resources": {
            "limits": {"memory": "80Mi", "farfence/cache": "16Mi", "farfence/room": "32Mi"}}}
        plane.create(pod)
        await_pods(4)
        wait_until(lambda: plane.kubectl("logs", "graph").stdout == "ready\n", 100)

        plane.kubectl("delete", "pods", "--all", "-n", "farfence", timeout=600)
        await_pods(4)
        [partition] = wait_until(rig.partitions, 100)
        assert (partition["pod"], partition["container"], partition["reserved_bytes"]) == (
            "default/graph", "graph", 16 * MiB)
        assert partition["committed_bytes"] >= 96 * MiB
        Path(f"/proc/{partition['pid']}/fd/0").write_text("sweep\n")
        wait_until(lambda: plane.kubectl("logs", "graph").stdout == "ready\nok\n", 200)
        assert plane.kubectl("exec", "graph", "--", "sweeper", "4", timeout=600).stdout == "ready\n"
        await_pods(4)
