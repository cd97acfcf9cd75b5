"""Containers under farfence-runc, made of this machine's files. Each has a network of its own, with only loopback."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BUILD, CACHE, MiB, execute

RUNC = BUILD / "bin" / "farfence-runc"


def make_image(root, *programs):
    """A folder with those programs in /bin, and their libraries. It has nothing of farfence's."""
    for folder in "bin", "dev", "proc", "sys", "tmp":
        (root / folder).mkdir(parents=True, exist_ok=True)
    for program in programs:
        shutil.copy(program, root / "bin")
        for library in re.findall(r"(/\S+) \(0x", execute(["ldd", program], check=False).stdout):
            (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(library, root / library[1:])
    return root


def annotations_of(**options):
    return {f"farfence/{name.replace('_', '-')}": str(value) for name, value in options.items()}


def dockers_profile():
    """Its default one, from the package of its source, whose many dependencies are not needed."""
    profile = CACHE / "docker-seccomp.json"
    if not profile.exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE) as place:
            execute(["apt-get", "download", "golang-github-docker-docker-dev"], cwd=place)
            execute(["dpkg-deb", "--extract", *Path(place).glob("*.deb"), place])
            next(Path(place).rglob("profiles/seccomp/default.json")).rename(profile)
    return profile


class Engine:
    """A context manager, which ends its containers. Their cgroups lie within this process's own."""

    def __init__(self, cluster, runtime=RUNC):
        self.dir = Path(tempfile.mkdtemp(prefix="farfence-test-"))
        self.dir.chmod(0o755)
        self.runtime = runtime
        self.env = {**os.environ, "FARFENCE_SOCKET": str(cluster.socket())}
        self._cluster = cluster
        self._names = []

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for name in self._names:
            self.remove(name)
        shutil.rmtree(self.dir)

    def new_name(self):
        self._names.append(f"{self.dir.name}-{len(self._names)}")
        return self._names[-1]

    def call(self, *words, **how):
        return execute([*self.program, *words], env=self.env, **how)

    def run(self, *words, check=True, input="", **how):
        return execute(self.command(*words, **how), env=self.env, check=check, input=input)

    def start(self, *words, **how):
        """As Cluster.spawn. The result has the container's `name`."""
        process = self._cluster.spawn(self.command(*words, **how), env=self.env)
        process.name = self._names[-1]
        return process


class Runc(Engine):
    @property
    def program(self):
        return [self.runtime, "--root", self.dir / "state"]

    def command(self, image, argv, annotations, user=0, memory_mib=None, shared=(), bundle=None):
        """Its root is read-only, and it has no capability to speak of."""
        name = self.new_name()
        if bundle is None:
            (bundle := self.dir / name).mkdir()
            self.call("spec", "--bundle", bundle)
        config = json.loads((bundle / "config.json").read_text())
        config["root"]["path"] = str(image)
        config["annotations"] = annotations
        config["process"] |= {"terminal": False, "user": {"uid": user, "gid": user}}
        if argv:
            config["process"]["args"] = list(map(str, argv))
        config["mounts"] += [{"source": str(folder), "destination": str(folder), "options": ["bind"]}
                             for folder in shared]
        if memory_mib:
            config["linux"]["resources"]["memory"] = {"limit": memory_mib * MiB}
        (bundle / "config.json").write_text(json.dumps(config))
        return [*self.program, "run", "--bundle", bundle, name]

    def remove(self, name):
        self.call("delete", "--force", name, check=False)


class Podman(Engine):
    def __init__(self, cluster, runtime=RUNC):
        super().__init__(cluster, runtime)
        settings = self.dir / "containers.conf"
        settings.write_text(f"""
            [containers]
            default_ulimits = ["nofile=1024:1024", "nproc=4096:4096"]
            [engine]
            runtime = "farfence"
            runtime_supports_json = ["farfence"]
            conmon_env_vars = ["PATH=/usr/sbin:/usr/bin", "FARFENCE_SOCKET={cluster.socket()}"]
            cgroup_manager = "cgroupfs"
            events_logger = "none"
            lock_type = "file"
            tmp_dir = "{self.dir}/tmp"
            [engine.runtimes]
            farfence = ["{runtime}"]
            """)
        self.env["CONTAINERS_CONF"] = str(settings)
        self.program = ["podman", "--root", self.dir / "root", "--runroot", self.dir / "run", "--storage-driver=vfs",
                        "--network-config-dir", self.dir / "networks"]

    def add_image(self, folder):
        with subprocess.Popen(["tar", "-C", folder, "-c", "."], stdout=subprocess.PIPE) as archive:
            self.call("import", "-", name := f"localhost/{folder.name}", stdin=archive.stdout)
        return name

    def command(self, image, argv, annotations, options=()):
        return [*self.program, "run", "--interactive", "--pull=never", "--network=none", "--cgroups=no-conmon",
                "--cgroup-parent=.",
                f"--name={self.new_name()}", f"--security-opt=seccomp={dockers_profile()}", *options,
                *[f"--annotation={key}={value}" for key, value in annotations.items()], image, *argv]

    def remove(self, name):
        self.call("rm", "--force", "--time=0", name, check=False)
