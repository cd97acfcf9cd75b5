"""`up`, `down` and `run`: the life of a local cluster."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from holder import Holder
from local_cluster import BUILD, FARFENCE, GiB, MiB, execute, farfence, process_state, wait_until


def nodes(status, key):
    return {node["name"]: node[key] for node in status["hosts"] + status["donors"]}


def processes_of(directory):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if os.fsencode(f"--key-file={directory}/") in (process / "cmdline").read_bytes():
                found.append(process.name)
        except OSError:
            pass
    return found


def test_up_starts_a_process_for_each_node_as_told(make_cluster):
    status = make_cluster(hosts=2, donors=3, cache="32M", donor_size=["1G", "512m"], failure_domains="a,b").status()
    assert (status["health"], status["single_copy_bytes"], status["lost_bytes"]) == ("ok", 0, 0)
    assert len(set(nodes(status, "pid").values())) == 5
    assert all(address.startswith("127.") for address in nodes(status, "address").values())
    assert [host["cache_bytes"] for host in status["hosts"]] == [32 * MiB] * 2
    assert [(donor["capacity_bytes"], donor["failure_domain"]) for donor in status["donors"]] == [
        (GiB, "a"), (GiB // 2, "b"), (GiB, "a")]


def test_down_ends_its_own_cluster_alone_and_leaves_no_pages(make_cluster):
    ended, other = make_cluster(donors=2), make_cluster()
    pids = nodes(ended.status(), "pid").values()
    runtime = (ended.dir / "run").resolve()
    ended.pause("donor0")
    ended.cli("down")
    assert [process_state(pid) for pid in pids] == [None] * 3
    assert not runtime.exists() and not (ended.dir / "cluster.key").exists()
    assert other.status()["health"] == "ok"

    ended.cli("down")
    assert "is down" in ended.cli("status", check=False).stderr
    ended.up()
    assert len(ended.status()["donors"]) == 2
    ended.cli("down")
    ended.up(cache="16M")
    assert ended.report_of("host0")["cache_bytes"] == 16 * MiB and len(ended.status()["donors"]) == 3


@pytest.fixture
def elsewhere():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def test_down_and_empty_discard_pages_that_are_kept_elsewhere(elsewhere, make_cluster):
    cluster = make_cluster(donors=2, host_option=f"state-dir={elsewhere}")
    cluster.up(donors=3, donor_option=f"store={elsewhere}/pages")
    (elsewhere / "run-notes").touch()
    identity = cluster.report_of("donor2")["identity"]
    cluster.restart("donor2", empty=True)
    assert cluster.report_of("donor2")["identity"] != identity
    program = cluster.start(["sh", "-c", "echo ready; read line"], attach="at-once")
    assert program.stdout.readline() == "ready\n"
    cluster.cli("down")
    assert os.listdir(elsewhere) == ["run-notes"]
    cluster.up()
    cluster.run(["true"], attach="at-once")


def test_down_leaves_a_file_that_is_no_store_or_is_anothers(elsewhere, make_cluster):
    cluster, other = make_cluster(donors=2), make_cluster(donors=2)
    for donors, name in (3, "notes"), (4, "taken"):
        cluster.up(donors=donors, donor_option=f"store={elsewhere / name}")
    for donor in "donor2", "donor3":
        cluster.kill(donor)
    (elsewhere / "notes").write_text("mine")
    refusal = other.cli("up", "--donors=3", f"--donor-option=store={elsewhere}/taken", check=False)
    assert refusal.returncode == 1 and "it is the store of donor3" in refusal.stderr
    (elsewhere / "taken").unlink()
    other.up(donors=3, donor_option=f"store={elsewhere}/taken")
    inode = (elsewhere / "taken").stat().st_ino
    cluster.cli("down")
    assert (elsewhere / "notes").read_text() == "mine" and (elsewhere / "taken").stat().st_ino == inode


@pytest.mark.parametrize("rebooted, kept", [
    (True, "state/host"), (True, "pages"), (False, "state/host"), (False, "pages")])
def test_down_leaves_what_another_cluster_has_put_in_its_place(elsewhere, make_cluster, rebooted, kept):
    def start_and_kill():
        cluster = make_cluster(donors=2, host_option=f"state-dir={elsewhere}/state")
        cluster.up(donors=3, donor_option=f"store={elsewhere}/pages")
        for node in "host0", "donor0", "donor1", "donor2":
            cluster.kill(node)
        return cluster

    old = start_and_kill()
    shutil.rmtree(elsewhere / "state")
    (elsewhere / "pages").unlink()
    if rebooted:
        shutil.rmtree((old.dir / "run").resolve())
    start_and_kill()
    old.cli("down")
    assert (elsewhere / kept).exists(), f"another cluster's {kept} went"


def test_a_failed_up_leaves_no_state_elsewhere(elsewhere, tmp_path, make_cluster):
    shared = farfence("up", "--dir", tmp_path / "c", "--hosts=2", f"--host-option=state-dir={elsewhere}", check=False)
    assert shared.returncode == 1
    make_cluster(donors=2, host_option=f"state-dir={elsewhere}").run(["true"])


def test_up_again_starts_only_what_is_not_running(cluster):
    holder = Holder(cluster)
    before = cluster.status()
    cluster.restart("donor1")
    after = cluster.status()
    assert [name for name, pid in nodes(after, "pid").items() if pid != nodes(before, "pid")[name]] == ["donor1"]
    assert nodes(after, "address") == nodes(before, "address")
    for key in "identity", "capacity_bytes":
        assert after["donors"][1][key] == before["donors"][1][key]

    cluster.restart("donor1", empty=True)
    changed = [new["identity"] != old["identity"] for new, old in zip(cluster.status()["donors"], before["donors"])]
    assert changed == [False, True, False]
    holder.check()
    assert "--cache differs" in cluster.cli("up", "--cache", "1G").stderr


def test_up_does_not_wait_for_a_paused_node(cluster):
    cluster.pause("donor2")
    assert "donor2 is running, but does not answer" in cluster.cli("up").stderr


@pytest.mark.parametrize("words, cause", [
    (["--cache", "lots"], "--cache: 'lots' is not a size"),
    (["--cache", "64"], "--cache: '64' has no unit"),
    (["--donor-size", "1,5G"], "not a size"),
    (["--latency", "3"], "with a unit"),
    (["--hosts", "-1"], "--hosts"),
    (["--hosts", "5000"], "at most"),
    (["--donors", "0"], "needs donors"),
    (["--reservations", "graph=1G"], "cannot reserve"),
    (["--host-option", "colour=red"], "no option 'colour'"),
    (["--host-option", "socket=/proc/none/host.sock"], "host0 did not start"),
])
def test_a_failed_up_names_the_cause_and_leaves_nothing(tmp_path, words, cause):
    result = farfence("up", "--dir", tmp_path / "c", *words, check=False)
    assert result.returncode != 0 and cause in result.stderr
    assert not (tmp_path / "c").exists() and not processes_of(tmp_path / "c")


def test_a_key_that_up_did_not_make_outlasts_a_failed_up_and_down(make_cluster):
    cluster = make_cluster(donors=2)
    cluster.cli("down")
    key = cluster.dir / "cluster.key"
    farfence("keygen", key)
    secret = key.read_bytes()
    assert "did not start" in cluster.cli("up", "--host-option", "socket=/proc/none/host.sock", check=False).stderr
    assert key.read_bytes() == secret
    cluster.up()
    cluster.restart("donor0")
    for _ in range(2):
        cluster.cli("down")
        assert key.read_bytes() == secret


def test_an_interrupted_up_leaves_nothing(tmp_path):
    directory = tmp_path / "c"
    # These hosts send nothing for ten seconds, so they cannot be ready in time.
    with subprocess.Popen([FARFENCE, "up", "--dir", directory, "--host-option", "inject-latency=10s"]) as up:
        wait_until((directory / "host0.log").exists)
        runtime = (directory / "run").resolve()
        up.send_signal(signal.SIGINT)
    assert up.returncode == 1
    assert not directory.exists() and not runtime.exists() and not processes_of(directory)


def test_run_becomes_the_program(make_cluster):
    cluster = make_cluster(hosts=2)
    program = cluster.start(["sh", "-c", "echo $$; read x; exit 7"], host=1, name="graph", reserve="8M",
                            attach="at-once")
    assert int(program.stdout.readline()) == program.pid
    first, second = (host["partitions"] for host in cluster.status()["hosts"])
    assert not first
    assert [(p["name"], p["pid"], p["class"], p["reserved_bytes"]) for p in second] == [
        ("graph", program.pid, "latency", 8 * MiB)]
    program.stdin.close()
    assert program.wait() == 7
    assert cluster.cli("run", "echo", "--name", "--", "--help").stdout == "--name -- --help\n"


def test_run_tells_its_own_failures_from_the_programs(cluster):
    assert cluster.run(["no-such-program"], check=False).returncode == 127
    assert cluster.run([cluster.dir / "cluster.json"], check=False).returncode == 126
    assert cluster.cli("run", check=False).returncode == 2
    for options in {"host": 1}, {"reserve": "1G"}:
        result = cluster.run(["true"], check=False, **options)
        assert result.returncode == 125 and result.stderr.startswith("farfence: ")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
def test_an_ordinary_user_can_run_but_not_administer(cluster):
    for file in "bin/farfence", "lib/libfarfence.so", "lib/libfarfence-preload.so":  # The checkout may be private.
        (cluster.dir / file).parent.mkdir(exist_ok=True)
        shutil.copy(BUILD / file, cluster.dir / file)

    def as_nobody(command, *words, directory=cluster.dir):
        return execute([cluster.dir / "bin/farfence", command, "--dir", directory, *words], check=False, user=65534,
                       group=65534, extra_groups=[], cwd="/", env={"LD_LIBRARY_PATH": cluster.dir / "lib"})

    assert as_nobody("run", "--limit=16M", sys.executable, "-c", "print(sum(b'1' * 2**26))").stdout == f"{49 << 26}\n"
    assert "cluster key" in as_nobody("status").stderr
    assert "belongs to" in as_nobody("down").stderr
    assert cluster.status()["health"] == "ok"

    (cluster.dir / "own").mkdir()
    os.chown(cluster.dir / "own", 65534, 65534)
    if os.stat("/dev/userfaultfd").st_mode & 0o6 == 0:
        assert "as root" in as_nobody("up", directory=cluster.dir / "own").stderr
        assert not os.listdir(cluster.dir / "own")


def test_an_old_kernel_is_named(tmp_path):
    result = execute(["setarch", "--uname-2.6", FARFENCE, "up", "--dir", tmp_path / "c"], check=False)
    assert result.returncode == 1 and "needs 6.12 or later" in result.stderr


def test_the_cleaning_of_temporary_files_spares_a_running_cluster(tmp_path):
    folder = tmp_path / "temporary"
    farfence("up", "--dir", folder / "cluster", "--cache=32M", "--donor-size=64M")
    try:
        (folder / "litter").touch()
        (tmp_path / "rule.conf").write_text(f"d {folder} - - - 0\n")
        execute(["systemd-tmpfiles", "--clean", tmp_path / "rule.conf"])
        assert os.listdir(folder) == ["cluster"]
        farfence("status", "--dir", folder / "cluster")
    finally:
        farfence("down", "--dir", folder / "cluster")
