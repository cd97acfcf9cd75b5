"""A fleet of an earlier release is upgraded as the manual says, while its operator goes on working."""

import json
import re

import pytest

import record
from hosts.test_large_processes import ROOMY, start_large
from local_cluster import BUILD, MiB, execute, farfence, wait_until
from runs import ask
from upgrades.test_first_admission import Fleet
from upgrades.test_rolling_upgrade import release_of


class MixedFleet(Fleet):
    def up(self, first, **options):
        super().up(first, takes_any_donor=True, **options)

    def command_of(self, name, **changes):
        return super().command_of(name, operators_file=self.dir / "operators", **changes)

    def start_programs(self, host, monkeypatch):
        """They allocate, fork and start others, with the launcher and the libraries that their host has now."""
        index, release = self.hosts.index(host), release_of(self.builds[host])
        monkeypatch.setattr(record, "FARFENCE", self.dir / host / "bin/farfence")
        monkeypatch.setenv("LD_LIBRARY_PATH", str(self.dir / host / "lib"))
        self.recorder(f"plain-{host}-{release}", index, plain=True, roles="axe", size=8 * MiB).do("work")
        self.recorder(f"library-{host}-{release}", index, roles="af", size=8 * MiB, reserve=MiB).do("work")
        monkeypatch.delenv("LD_LIBRARY_PATH")

    def ask(self, build, command, *words, **how):
        return execute([build / "bin/farfence", command, *self._fleet_flags(), *words], **how)

    def await_yes(self, build, *words):
        wait_until(lambda: self.ask(build, *words, check=False).returncode == 0, what=f"a yes to {words}")


@pytest.fixture
def rig(own_network, make_cluster, monkeypatch, earlier):
    monkeypatch.setenv("RECORDER_REST_MS", "5")
    rig = make_cluster(MixedFleet, first=earlier, donors=5, hosts=2, donor_mib=1024)
    for host in rig.hosts:
        rig.start_programs(host, monkeypatch)
    return rig


def check_views(rig, operator, down=()):
    """The commands of that build show every node and every program, and call down only what is."""
    releases = {name: None if name in down else release_of(rig.builds[name]) for name in rig.others()}
    problems = ["DONOR_DOWN"] if down else []
    names = {recorder.name for recorder in rig.running()}
    pids = {recorder.process.pid for recorder in rig.running()}

    def is_true(*words):
        status = json.loads(rig.ask(operator, "status", "--json", *words).stdout)
        return ([problem["code"] for problem in status["problems"]] == problems and status["single_copy_bytes"] == 0
                and {name: rig.entry(status, name).get("release") for name in releases} == releases
                and names <= {process["name"] for host in status["hosts"] for process in host["partitions"]})

    wait_until(is_true)
    if operator == BUILD:
        wait_until(lambda: is_true("--brief"))
    table = rig.ask(operator, "status").stdout
    assert all(name in table for name in releases), table
    table = rig.ask(operator, "top", "--interval=100ms").stdout
    assert pids <= set(map(int, re.findall(r"\b\d+\b", table))), table
    metrics = rig.ask(operator, "metrics", "--once").stdout
    execute(["promtool", "check", "metrics"], input=metrics)
    assert dict(re.findall(r'^farfence_\w+_up{\w+="(\w+)"} (\d)$', metrics, re.M)) == {
        name: "0" if name in down else "1" for name in releases}
    for recorder in rig.running():
        assert re.search(rf'^farfence_partition_misses_total{{.*partition="{recorder.name}"}} [1-9]', metrics, re.M)
    for host in rig.hosts:
        assert "Quota" in rig.ask(operator, "explain", f"plain-{host}-{release_of(rig._first)}").stdout


def check_refusals(rig, operator, donor):
    """While a host is silent, nothing is known of its pages."""
    for host in rig.hosts:
        rig.pause(host)
        for command in "ok-to-stop", "at-risk", "drain":
            answer = rig.ask(operator, command, donor, check=False)
            assert answer.returncode == 1 and host in answer.stdout + answer.stderr, answer
        rig.resume(host)
        rig.await_health()


def drain_and_cancel(rig, operator, donor):
    rig.await_yes(operator, "drain", donor)
    assert rig.report_of(donor)["committed_bytes"] == 0
    rig.ask(operator, "drain", donor, "--cancel")


def admit_donors(rig):
    farfence("keygen", "--admission", rig.dir / "admission.key")
    for donor in rig.donors:
        rig.admit(donor)
    rig.await_yes(BUILD, "trust", "--add")
    rig.send_to_all()
    wait_until(lambda: not rig.behind())
    for host in rig.hosts:
        rig.change(host, BUILD)
    assert rig.status()["checks_donors"]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("earlier, order, victim",
                         [("0.7.0", "donor0 donor1 donor2 donor3 donor4 host0 host1", "donor0"),
                          ("0.7.0", "host0 host1 donor0 donor1 donor2 donor3 donor4", "donor4"),
                          ("0.6.1", "donor0 donor1 host0 donor2 host1 donor3 donor4", "donor0")],
                         ids=["donors first", "hosts first", "mixed"], indirect=["earlier"])
def test_no_program_stops(rig, monkeypatch, earlier, order, victim):
    for name in order.split():
        execute([BUILD / "bin/farfence", *rig.command_of(name, check_config=True)[1:]])
        rig.change(name, BUILD)
        if name in rig.hosts:
            rig.start_programs(name, monkeypatch)
        if name == "donor2":
            rig.kill(victim)
            rig.await_progress(50)
            for operator in earlier, BUILD:
                check_views(rig, operator, down=[victim])
            rig.store(victim).unlink()
            rig.start_node(victim)
        rig.await_progress(50)
        for operator in earlier, BUILD:
            check_views(rig, operator)
    admit_donors(rig)
    rig.await_progress(50)
    check_views(rig, BUILD)
    for host in rig.hosts:
        rig.replace_daemon(host)
    rig.await_progress(50)
    rig.verify()


@pytest.mark.timeout(900)
@pytest.mark.parametrize("is_upgraded", [False, True], ids=["earlier commands", "these commands"])
def test_donors_are_taken_out_beside_both_releases(rig, earlier, is_upgraded):
    operator = BUILD if is_upgraded else earlier
    for name in "donor0", "donor1", "host0":
        rig.change(name, BUILD)
    for donor in "donor0", "donor4":
        check_refusals(rig, operator, donor)
        rig.await_yes(operator, "at-risk", donor)
        rig.await_yes(operator, "ok-to-stop", donor)
        drain_and_cancel(rig, operator, donor)
        rig.await_progress(50)
    assert "plain-host1" in rig.ask(operator, "at-risk", ",".join(rig.donors[1:]), check=False).stdout
    rig.verify()


@pytest.mark.timeout(900)
def test_a_large_process_goes_there_and_back(own_network, make_cluster, earlier):
    """Releases after 0.6.1 ask for room by the range, show pages of zeros, and leave holes in their tables."""
    rig = make_cluster(MixedFleet, first=earlier, **ROOMY)
    programs = []
    for name, build in ("host0", BUILD), ("donor0", BUILD), ("donor1", BUILD), ("host0", earlier), ("host0", BUILD):
        programs.append(start_large(rig))
        assert ask(programs[-1], "map 2, check, write") == "ok"
        rig.change(name, build)
        for program in programs:
            assert ask(program, "map 2, check, write, fork, unmap") == "ok"
    for donor in "donor0", "donor3":
        rig.kill(donor)
        rig.await_all_copies()
    assert [ask(program, "check") for program in programs] == ["ok"] * len(programs)


@pytest.mark.at_once
@pytest.mark.parametrize("earlier", ["0.6.1"], indirect=True)
def test_an_earlier_daemon_says_what_it_cannot_do(own_network, make_cluster, earlier):
    """The package is installed, and the daemon is yet to be restarted."""
    rig = make_cluster(MixedFleet, first=earlier, **ROOMY)
    rig.install("host0", BUILD)
    (rig.dir / "host0/lib/look-ahead").symlink_to(BUILD / "lib/look-ahead")
    refused = rig.run(["true"], slowdown="5%", check=False)
    assert refused.returncode == 125 and "need a later one" in refused.stderr
    refused = rig.run(["true"], reserve_room="1T", wait_for_room="1h", check=False)
    assert refused.returncode == 125 and "cannot reserve room" in refused.stderr
    program = start_large(rig, name="large", wait="move", skip_unchanged=True, look_ahead=True)
    assert ask(program, "map 1, write, fork, check") == "ok"
    for words in ["is-warm", "large"], ["set", "large", "--slowdown=5%"], ["set", "large", "--look-ahead=on"]:
        answer = rig.cli(*words, check=False)
        assert answer.returncode == 1 and "host0 has an earlier release" in answer.stderr, answer
