"""A fleet changes between this release and an earlier one or a made-up later one, while its programs run."""

import os
import re
import shutil
import signal
import socket
import struct
from pathlib import Path

import pytest

import later_release
import record
from local_cluster import BUILD, MiB, execute, wait_until
from network.test_admitted_donors import cluster_key_alone
from rig import Rig

IN_EITHER_ORDER = pytest.mark.parametrize("host_first, stop", [(False, signal.SIGTERM), (True, signal.SIGKILL)],
                                          ids=["donors first, asked to stop", "host first, killed"])


def release_of(build):
    return execute([build / "bin/farfence", "--version"]).stdout.split()[1]


class Machines(Rig):
    """Each node has its own installation, which starts as `first`."""

    def up(self, first, takes_any_donor=False, **options):
        self._first, self.builds, self._log_starts = first, {}, {}
        self._takes_any_donor = takes_any_donor or "admit" not in execute([first / "bin/farfence", "--help"]).stdout
        super().up(**options)

    def add_donor(self, *how):
        if self._takes_any_donor and not self.donors:  # The keys are then those that 0.6.1 makes.
            (self.dir / "key").write_text(cluster_key_alone(self))
            (self.dir / "admission.key").unlink()
            (self.dir / "donor.key").unlink()
        return super().add_donor(*how)

    def install(self, name, build):
        """As a package manager does, so that running programs keep their files."""
        for target in later_release.TARGETS if name in self.hosts else []:
            place = self.dir / name / target
            place.parent.mkdir(exist_ok=True, parents=True)
            Path(shutil.copy(build / target, self.dir / "new")).rename(place)
        self.builds[name] = build

    def command_of(self, name, **changes):
        if name not in self.builds:
            self.install(name, self._first)
        return [self.builds[name] / "bin/farfence", *super().command_of(name, **changes)[1:]]

    def prefix(self, host=0, **options):
        return [str(self.dir / f"host{host}/bin/farfence"), *super().prefix(host, **options)[1:]]

    def start_node(self, name, *how):
        self._log_starts[name] = len(self.logs().get(name, ""))
        super().start_node(name, *how)

    def change(self, name, build, stop=signal.SIGTERM):
        if name in self.donors:
            wait_until(lambda: self.cli("ok-to-stop", name, check=False).returncode == 0)
        self.install(name, build)
        self.kill(name, signal_number=stop)
        self.start_node(name)
        self.await_health()

    def notes(self, name):
        """What the node's present daemon has last said of each subject. See later_release.h."""
        return dict(re.findall(r"later: (.+) = (.+)\n", self.logs()[name][self._log_starts[name]:]))

    def await_notes(self, name, notes):
        wanted = {subject: str(value).lower() for subject, value in notes.items()}
        wait_until(lambda: wanted.items() <= self.notes(name).items(), what=f"{name} to note {wanted}")

    def libraries(self):
        return {process["pid"]: process["library_release"] for process in self.report_of("host0")["partitions"]}


@pytest.fixture(scope="module")
def later():
    return later_release.build()


@pytest.fixture
def make_machines(own_network, make_cluster, monkeypatch):
    def make(first, **options):
        machines = make_cluster(Machines, first=first, **options)
        monkeypatch.setattr(record, "FARFENCE", machines.dir / "host0/bin/farfence")
        monkeypatch.setenv("LD_LIBRARY_PATH", str(machines.dir / "host0/lib"))
        return machines

    return make


def check_additions(rig, later, programs):
    """They are used between every two ends that have them, and nowhere else."""
    host_is_later = rig.builds["host0"] == later
    for donor in rig.donors:
        is_later, address = rig.builds[donor] == later, rig.address(donor)
        if is_later:
            rig.await_notes(donor, {"field of host0": later_release.FIELD if host_is_later else 0})
        if host_is_later:
            rig.await_notes("host0", {f"feature of {address}": is_later,
                                      f"answer of {address}": "ok" if is_later else "unknown"})
    if host_is_later:
        rig.await_notes("host0", {f"call of {pid}": True for pid, build in programs.items() if build == later})
        calls = {subject: value for subject, value in rig.notes("host0").items() if subject.startswith("call of")}
        assert "false" not in calls.values()
        assert not [pid for pid, build in programs.items() if build != later and f"call of {pid}" in calls]


@IN_EITHER_ORDER
def test_node_by_node_and_back(make_machines, later, host_first, stop):
    change_and_go_back(make_machines, BUILD, later, host_first, stop)


@IN_EITHER_ORDER
def test_from_an_earlier_release_and_back(make_machines, earlier, host_first, stop):
    change_and_go_back(make_machines, earlier, BUILD, host_first, stop)


def change_and_go_back(make_machines, old, new, host_first, stop):
    releases = {build: release_of(build) for build in (old, new)}
    rig = make_machines(old, donors=3, donor_mib=1024)
    programs = {}

    def start_programs():
        for recorder in (rig.recorder("plain", plain=True, roles="wxe", size=8 * MiB),
                         rig.recorder("library", roles="hfe", size=8 * MiB, reserve=MiB)):
            programs[recorder.do("work").process.pid] = rig.builds["host0"]

    def change(name, build):
        rig.change(name, build, stop)
        if name == "host0" and build not in programs.values():
            start_programs()
        rig.await_progress(200)
        status = rig.status_of_all_donors()
        assert {name: rig.entry(status, name)["release"] for name in rig.builds} == {
            name: releases[build] for name, build in rig.builds.items()}
        assert {pid: releases[build] for pid, build in programs.items()}.items() <= rig.libraries().items()
        if old == BUILD:
            check_additions(rig, new, programs)

    start_programs()
    order = rig.hosts + rig.donors if host_first else rig.donors + rig.hosts
    for build in new, old:
        for name in order:
            change(name, build)
    rig.verify()


class Shell:
    """One process of a run, which becomes another shell when it is told to."""

    def __init__(self, rig, name):
        self.process = rig.start(["sh"], name=name)
        self.pid = self.process.pid
        self.check()

    def check(self):
        print("echo $PPID", file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == f"{os.getpid()}\n"

    def exec(self):
        # The old shell must not read what is meant for the new one.
        print("exec sh -c 'echo; exec sh'", file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "\n"
        self.check()

    def filters(self):
        return int(re.search(r"Seccomp_filters:\s+(\d+)", Path(f"/proc/{self.pid}/status").read_text())[1])


@pytest.mark.at_once
def test_a_run_keeps_its_filter_and_its_terms_from_library_to_library(make_machines, later):
    rig = make_machines(BUILD)
    old_run = Shell(rig, "old")
    filters = old_run.filters()
    rig.change("host0", later)
    new_run = Shell(rig, "new")
    old_run.exec()
    assert rig.libraries()[old_run.pid] == later_release.RELEASE
    assert old_run.filters() == new_run.filters() == filters + 1

    rig.install("host0", BUILD)
    for run in old_run, new_run:
        run.exec()
        assert rig.libraries()[run.pid] == release_of(BUILD)
        assert run.filters() == filters + 1
    rig.await_notes("host0", {f"term of old from {later_release.RELEASE}": 0,
                              f"term of new from {release_of(BUILD)}": later_release.FIELD})
    assert re.search(rf"^{later_release.RELEASE} +0 +1 +0$", rig.cli("status").stdout, re.MULTILINE)


@pytest.mark.at_once
def test_an_earlier_daemon_keeps_what_a_later_one_has_recorded(make_machines, later):
    rig = make_machines(later)
    run = Shell(rig, "kept")

    def expect(starts, kept_up):
        rig.await_notes("host0", {"starts in the record": starts, "starts in the file": starts, "kept up": kept_up,
                                  f"takeovers of {run.pid}": starts - 1, "recorded term of kept": later_release.FIELD})

    rig.change("host0", later)
    expect(starts=2, kept_up=True)
    rig.change("host0", BUILD)
    rig.cli("set", "kept", "--limit=8M")  # Rewrites the run's record.
    rig.change("host0", later)
    expect(starts=3, kept_up=False)
    run.check()


@pytest.mark.at_once
def test_terms_that_need_a_later_release_are_never_dropped(make_machines, later):
    rig = make_machines(later)
    recorder = rig.recorder("needy", plain=True, size=8 * MiB).do("work")
    other = rig.recorder("other", plain=True, size=8 * MiB).do("work")
    waiting = rig.start(["sh", "-c", "echo; read line; exec true"], name="needy")
    waiting.stdout.readline()
    rig.install("host0", BUILD)
    waiting.communicate("\n")
    assert waiting.returncode == 126, "an earlier library has joined the run"

    cause = (f"process {recorder.process.pid} uses a feature that release {release_of(BUILD)} lacks; "
             f"start the daemon of release {later_release.RELEASE} again")
    rig.wait_for(lambda status: len(status["hosts"][0]["partitions"]) == 2)
    assert cause in execute(rig.command_of("host0", check_config=True), check=False).stderr
    rig.restart("host0")
    assert rig.await_exit("host0") != 0
    assert cause in rig.logs()["host0"]
    rig.install("host0", later)
    rig.start_node("host0")
    rig.await_progress()

    rig.kill("host0")
    recorder.kill()
    rig.install("host0", BUILD)
    rig.start_node("host0")
    other.await_progress()
    rig.await_health()
    refused = execute([later / "bin/farfence", *rig.prefix(name="needy")[1:], "true"], check=False)
    assert refused.returncode == 125 and "the run's terms need a later one" in refused.stderr
    rig.verify()


def test_an_unknown_purpose_gets_a_plain_answer(rig):
    version, unknown = 8, 9
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller:
        caller.connect(str(rig.socket()))
        caller.send(struct.pack("II1016x", version, 200))
        refusal, reason = struct.unpack_from("I252s", caller.recv(1024))
    assert refusal == unknown and b"does not know that request" in reason
