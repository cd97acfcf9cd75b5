"""Kubernetes' own programs, from conda-forge, with farfence's manifests. They must have a network to themselves."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BUILD, ROOT, execute, wait_until

PROGRAMS = BUILD / "kubernetes" / "bin"  # `scripts/test kubernetes` installs them.
MANIFESTS = ROOT / "packaging" / "kubernetes"
ADDRESS = "10.96.0.1"  # Of the node, and of the service `kubernetes`, which so needs no proxy.


class ControlPlane:
    """A context manager. `spawn` is that of a Cluster, which ends the programs."""

    def __init__(self, spawn):
        self.dir = Path(tempfile.mkdtemp(prefix="farfence-test-", dir="/dev/shm"))
        self._spawn = spawn
        self.config = self.dir / "kubeconfig"

    def __enter__(self):
        execute(["ip", "address", "add", ADDRESS, "dev", "lo"])
        key, certificate, tokens = self.dir / "key", self.dir / "certificate", self.dir / "tokens"
        execute(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
                 "/CN=test", "-addext", f"subjectAltName=IP:{ADDRESS}", "-keyout", key, "-out", certificate])
        tokens.write_text("test,admin,admin,system:masters\n")
        self.config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "users": [{"name": "test", "user": {"token": "test"}}],
            "clusters": [{"name": "test",
                          "cluster": {"server": f"https://{ADDRESS}", "certificate-authority": str(certificate)}}]}))
        self.start("etcd", f"--data-dir={self.dir}/etcd")
        self.start("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={ADDRESS}",
                   "--secure-port=443", "--service-cluster-ip-range=10.96.0.0/24", f"--tls-cert-file={certificate}",
                   f"--tls-private-key-file={key}", f"--token-auth-file={tokens}", "--authorization-mode=RBAC",
                   "--service-account-issuer=test", f"--service-account-key-file={certificate}",
                   f"--service-account-signing-key-file={key}", "--allow-privileged")
        wait_until(lambda: self.kubectl("get", "--raw=/readyz", check=False).returncode == 0, 200, "the API server")
        alone = [f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0"]
        self.start("kube-scheduler", *alone)
        self.start("kube-controller-manager", *alone, f"--root-ca-file={certificate}",
                   "--controllers=daemonset,serviceaccount,root-ca-cert-publisher")
        return self

    def __exit__(self, failure, *_):
        for log in self.dir.glob("*.log") if failure else []:
            print(f"--- {log.stem}", *log.read_text().splitlines()[-25:], sep="\n")
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, program, *words):
        with open(self.dir / f"{program}.log", "a") as log:
            return self._spawn([shutil.which(program, path=f"{PROGRAMS}:/usr/bin"), *words], stdin=subprocess.DEVNULL,
                               stdout=log, stderr=log)

    def kubectl(self, *words, **how):
        return execute([PROGRAMS / "kubectl", f"--kubeconfig={self.config}", f"--cache-dir={self.dir}/cache", *words],
                       **how)

    def get(self, *words):
        return json.loads(self.kubectl("get", "--output=json", *words).stdout)

    def create(self, thing, *words, **how):
        return self.kubectl("create", "--filename=-", *words, input=json.dumps(thing), **how)

    def deploy(self, keys, changes=None):
        """As the manual does. `changes` has each text to replace, in any file."""
        folder = shutil.copytree(MANIFESTS, self.dir / "manifests")
        for old, new in (changes or {}).items():
            files = [file for file in folder.iterdir() if old in file.read_text()]
            assert files, old
            for file in files:
                file.write_text(file.read_text().replace(old, new))
        shutil.copy(keys / "key", folder / "cluster.key")
        shutil.copy(keys / "operators", folder)
        self.kubectl("apply", "--validate=strict", "--warnings-as-errors", "--kustomize", folder)
        wait_until(lambda: self.get("serviceaccounts")["items"], what="pods to be possible")

    def example(self):
        return json.loads(self.kubectl("create", "--dry-run=client", "--output=json", "--filename",
                                       MANIFESTS / "example.yaml").stdout)
