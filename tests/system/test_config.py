"""The configuration file, and a fleet that is started from it with no help from `up`."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import FARFENCE, KEY_FILES, ROOT, MiB, execute, farfence, make_keys, wait_until

VALID = 'seeds = ["127.0.0.1:7400"]\n[host]\ncache = "64 MiB"\n'


@pytest.fixture
def tmp_path(tmp_path):
    """It has a key, and `memory` in it is on tmpfs."""
    make_keys(tmp_path)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        (tmp_path / "memory").symlink_to(memory)
        yield tmp_path


PLACES = {"host": ["--key-file=key", "--state-dir=memory/state", "--identity-dir=identity", "--socket=socket"],
          "donor": ["--key-file=key", "--store=memory/store", "--identity-dir=identity"]}


def check(tmp_path, text, *words):
    (tmp_path / "f.toml").write_bytes(text.encode() if isinstance(text, str) else text)
    return farfence("host", "--config", "f.toml", "--check-config", *PLACES["host"], *words, check=False, cwd=tmp_path)


@pytest.mark.parametrize("daemon", ["host", "donor"])
def test_the_sample_is_valid_and_checking_it_changes_nothing(tmp_path, daemon):
    farfence(daemon, "--config", ROOT / "packaging/farfence.toml", "--check-config", "--unbacked", *PLACES[daemon],
             cwd=tmp_path)
    assert set(os.listdir(tmp_path)) == KEY_FILES | {"memory"} and not os.listdir(tmp_path / "memory")


@pytest.mark.parametrize("daemon, words, message", [
    ("host", "--cache=64G --unbacked --reservations=a=63.9G", "--reservations: cannot reserve"),
    ("host", "--reservations=a=0", "--reservations: 'a=0' reserves nothing"),
    ("host", "--reservations=a=1M:4", "--reservations: 'a=1M:4' must end in :2 or :3"),
    ("host", "--cache=1M", "--cache: the cache must be at least"),
    ("host", "--cache=30T", "--cache: it needs"),
    ("host", "--state-dir=/etc/farfence-absent/state", "--state-dir: /etc is not on tmpfs"),
    ("host", "--identity-dir=key/identity", "--identity-dir: cannot write in"),
    ("host", "--identity-dir=.", "identity.key is not a key file"),
    ("host", "--socket=" + "s" * 108, "--socket: a socket's path has at most 107"),
    ("host", "--socket=key", "--socket: key exists"),
    ("host", "--key-file=absent", "--key-file: cannot read the key file"),
    ("donor", "--key-file=identity.key", "--key-file: identity.key is not a key file"),
    ("donor", "--store=/etc/farfence-absent.store", "--store: /etc is not on tmpfs"),
    ("donor", "--store=memory/absent/store", "--store: cannot reach"),
    ("donor", "--size=33T --unbacked", "--size: a donor lends at most"),
], ids=lambda value: value[:24])
def test_the_check_fails_just_as_a_start_does(tmp_path, daemon, words, message):
    (tmp_path / "f.toml").write_text(VALID + "[donor]\nsize = '64M'")
    (tmp_path / "identity.key").write_text("no key")
    command = [daemon, "--config=f.toml", "--listen=127.0.0.1:0", *PLACES[daemon], *words.split()]
    checked = farfence(*command, "--check-config", check=False, cwd=tmp_path)
    assert checked.returncode == 2 and message in checked.stderr
    started = farfence(*command, check=False, cwd=tmp_path, timeout=10)
    assert started.returncode != 0 and started.stderr == checked.stderr


@pytest.mark.parametrize("words", ["run --reserve 16 true", "set graph --limit 4096", "up --dir x --reservations a=16"])
def test_a_small_size_without_a_unit_is_a_mistake(tmp_path, words):
    result = farfence(*words.split(), check=False, cwd=tmp_path)
    assert result.returncode == 2 and "has no unit" in result.stderr


@pytest.mark.parametrize("text", [
    "\ufeff" + VALID.replace("\n", "\r\n"),
    VALID + "polling_cores = 2\nno-fence = false\nlink = '10 Gb/s'\nreservations = 'a=1m, b = 0.01G'",
    VALID.replace('"64 MiB"', "67_108_864"),
])
def test_usual_spellings_work(tmp_path, text):
    assert check(tmp_path, text).returncode == 0


@pytest.mark.parametrize("text, message", [
    (VALID + "cahce = 1", "f.toml:4: unknown key 'cahce' in [host]"),
    (VALID + "[donor]\nsize = '2 TiBs'", "f.toml:5: size: '2 TiBs' is not a size"),
    (VALID + "[hosts]\n", "f.toml:4: unknown key 'hosts'"),
    (VALID + "link = 25", "f.toml:4: link: the least is"),
    (VALID + "link = 25Gbit", "quotes"),
    (VALID + "link = ['1G']", "f.toml:4: link: expected one"),
    (VALID + "listen = '0.0.0.0:7401'", "f.toml:4: listen: give the address"),
    (VALID + "reservations = ['a=32M', 'b=32M']", "f.toml:4: reservations: cannot reserve"),
    (VALID + "reservations = ['a=1M', 'a=1M']", "f.toml:4: reservations: there are two"),
    (VALID + "reservations = ['a=1M@absent-user']", "f.toml:4: reservations: there is no user"),
    (VALID + "polling-cores = 1\npolling_cores = 2", "set twice"),
    (VALID.replace("127.0.0.1", "192.0.2.1"), "f.toml:1: seeds: 192.0.2.1:7400 cannot be reached"),
    (VALID.encode("utf-16"), "UTF-8"),
    ("", "--cache: give it"),
    ("a = " + "[" * 16_000, "f.toml:1: "),
    ("a" + ".a" * 16_000 + " = 1", "f.toml:1: "),
], ids=lambda value: repr(value[-30:]))
def test_mistakes_are_named_with_file_and_line(tmp_path, text, message):
    result = check(tmp_path, text)
    assert result.returncode == 2 and message in result.stderr


def test_a_donor_does_not_need_the_users_of_the_hosts_reservations(tmp_path):
    (tmp_path / "f.toml").write_text(VALID + "reservations = ['a=1M@absent-user']\n[donor]\nsize = '8M'")
    farfence("donor", "--config", "f.toml", "--check-config", *PLACES["donor"], cwd=tmp_path)


def test_flags_override_the_file(tmp_path):
    assert check(tmp_path, VALID + "reservations = ['a=1G']", "--cache", "2G").returncode == 0


def test_an_endless_file_is_refused():
    assert "no configuration file" in farfence("host", "--config", "/dev/zero", check=False).stderr


class Fleet:
    """Two hosts and three donors, as docs/deploy.md sets them up. Each knows only the first donor."""

    def __init__(self, directory):
        self.dir = directory
        self.ip = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        self.config = f"{directory}/farfence.toml"
        self.daemons = {}
        with open(self.config, "w") as file:
            file.write(f'key-file = "key"\nseeds = ["{self.ip}:7400"]\n[host]\ncache = "32M"\n[donor]\nsize = "256M"\n')
        make_keys(directory)

    def start(self, role, index, *words, prefix=()):
        name = f"{role}-{index}"
        own = {"host": ["--listen", f"{self.ip}:{7410 + index}", "--socket", f"sockets/{name}.sock",
                        "--state-dir", f"{name}.state", "--identity-dir", f"{name}.identity"],
               "donor": ["--listen", f"{self.ip}:{7400 + index}", "--store", name, "--failure-domain", name,
                         "--identity-dir", f"{name}.identity"]}
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:  # As systemd waits for a unit.
            manager.bind(f"{self.dir}/{name}.notify")
            manager.settimeout(30)
            self.daemons[name] = subprocess.Popen(
                [*prefix, FARFENCE, role, "--config", self.config, "--name", name, *own[role], *words],
                cwd=self.dir, env={**os.environ, "NOTIFY_SOCKET": manager.getsockname()})
            assert manager.recv(64) == b"READY=1"
            os.unlink(manager.getsockname())

    def own_names(self):
        """A prefix under which a command resolves only the names in the file `hosts`, and asks no server."""
        Path(self.dir, "hosts").touch()
        Path(self.dir, "nsswitch.conf").write_text("hosts: files\n")
        mounts = "; ".join(f"mount --bind {self.dir}/{name} /etc/{name}" for name in ("hosts", "nsswitch.conf"))
        return ["unshare", "--mount", "sh", "-ec", mounts + '; exec "$@"', "sh"]

    def stop(self, name):
        self.daemons[name].terminate()
        assert self.daemons[name].wait() == 0

    def cli(self, command, *words, **how):
        return farfence(command, "--config", self.config, *words, **how)

    def status(self, *words):
        return json.loads(self.cli("status", "--json", *words).stdout)

    def is_whole(self):
        hosts = (status := self.status())["hosts"]
        return status["health"] == "ok" and [len(host["donors"]) for host in hosts] == [3, 3]


@pytest.fixture
def fleet():
    made = Fleet(tempfile.mkdtemp(dir="/dev/shm"))
    try:
        for role, count in ("donor", 3), ("host", 2):
            for index in range(count):
                made.start(role, index)
        wait_until(made.is_whole)
        yield made
    finally:
        for daemon in made.daemons.values():
            daemon.kill()
            daemon.wait()
        shutil.rmtree(made.dir)


def test_one_seed_finds_the_whole_fleet_and_its_dead(fleet):
    assert [host["cache_bytes"] for host in fleet.status()["hosts"]] == [32 * MiB] * 2
    fleet.cli("doctor", "--socket", f"{fleet.dir}/sockets/host-1.sock")
    configured = Path(fleet.config)
    configured.write_text(configured.read_text().replace("[host]", '[host]\nsocket = "sockets/host-0.sock"'))
    fleet.cli("doctor")

    fleet.stop("host-1")
    fleet.stop("donor-2")
    status = fleet.status()
    assert status["health"] != "ok"
    assert [node["name"] for node in status["hosts"] + status["donors"] if node["state"] == "down"] == [
        "host-1", "donor-2"]

    fleet.cli("forget", "host-1", "--force")
    fleet.cli("forget", "donor-2")
    status = fleet.status()
    assert (status["health"], len(status["hosts"]), len(status["donors"])) == ("ok", 1, 2)


def test_a_dead_donor_is_forgotten_while_its_namesake_runs(fleet):
    fleet.stop("donor-2")
    fleet.start("donor", 3, "--name", "donor-2")
    wait_until(lambda: all(len(host["donors"]) == 4 for host in fleet.status()["hosts"]))
    fleet.cli("forget", f"{fleet.ip}:7402")
    wait_until(fleet.is_whole)


def test_a_renamed_donor_is_forgotten_under_its_new_name(fleet):
    def names():
        return {donor["name"] for host in fleet.status()["hosts"] for donor in host["donors"]}

    fleet.stop("donor-2")
    fleet.start("donor", 2, "--name", "renamed")
    wait_until(lambda: names() == {"donor-0", "donor-1", "renamed"})
    fleet.stop("donor-2")
    fleet.cli("forget", "renamed")
    wait_until(lambda: names() == {"donor-0", "donor-1"})


def test_another_key_is_told_so_and_learns_nothing(fleet):
    farfence("keygen", f"{fleet.dir}/other")
    status = fleet.status("--key-file", f"{fleet.dir}/other")
    assert status["health"] == "error" and not status["hosts"]
    assert "cluster key" in status["donors"][0]["cause"]
    assert farfence("keygen", f"{fleet.dir}/key", check=False).returncode == 1


def test_a_seed_that_does_not_resolve_stops_nothing(fleet):
    seeds = f"absent.invalid:7400,{fleet.ip}:7400"
    for name in "donor-2", "host-1":
        fleet.stop(name)
        fleet.start(name[:-2], int(name[-1]), "--seeds", seeds, prefix=fleet.own_names())
    wait_until(fleet.is_whole)
    status = execute([*fleet.own_names(), FARFENCE, "status", "--config", fleet.config, "--seeds", seeds])
    assert "2 of 2 hosts" in status.stdout and "absent.invalid" in status.stderr


def test_a_seed_is_used_once_it_resolves(fleet):
    for role, index in ("donor", 3), ("host", 2):
        fleet.start(role, index, "--seeds", "late.invalid:7400", prefix=fleet.own_names())
    Path(fleet.dir, "hosts").write_text(f"{fleet.ip} late.invalid\n")
    wait_until(lambda: [len(host["donors"]) for host in fleet.status()["hosts"]] == [4, 4, 4])


def test_a_daemon_whose_own_name_does_not_resolve_is_tried_again(fleet):
    command = [*fleet.own_names(), FARFENCE, "host", "--config", fleet.config, "--listen", "absent.invalid:7401"]
    assert execute(command, check=False).returncode == 1  # Its unit gives up only after a 2.


def test_daemons_carry_on_after_a_hangup(fleet):
    for daemon in fleet.daemons.values():
        daemon.send_signal(signal.SIGHUP)
        daemon.send_signal(signal.SIGPIPE)
    wait_until(fleet.is_whole)
    assert all(daemon.poll() is None for daemon in fleet.daemons.values())
