"""`farfence bench`: that its answers are right and it tidies up. Speeds are for the benchmark to judge."""

import json
import os
import signal
import subprocess

import pytest

from local_cluster import FARFENCE, MiB, farfence, process_state, wait_until

# Unpaced, so that a run spans several turnovers of its cache: the hit rate swings within each.
SMALL_GRAPH = ["graph", "--size", "64M", "--rate", "0", "--duration", "3s", "--seed", "1"]


def bench(*words):
    return json.loads(farfence("bench", *words, "--json", timeout=300).stdout)


def workloads_of(results):
    return [workload for trial in results["trials"] for workload in trial["workloads"]]


def test_the_fence_holds_the_hit_rate_against_scans():
    scans = ["--scans", "2", "--scan-size", "128M"]
    alone, fenced, unfenced = (workloads_of(bench(*SMALL_GRAPH, "--cache", "32M", *more))
                               for more in ([], scans, [*scans, "--no-fence"]))
    assert 0.95 < alone[0]["hit_rate"] < 0.985
    assert fenced[0]["hit_rate"] > alone[0]["hit_rate"] - 0.005
    assert unfenced[0]["hit_rate"] < alone[0]["hit_rate"] - 0.01
    assert all(scan["accesses"] > 0 for scan in fenced[1:])


@pytest.mark.parametrize("workload", [
    "graph --hints",
    "graph --threads 4 --starts 3 --writes 0.3",
    "scan --order backward",
    "scan --order columns --rewrite",
    "scan --order strided --writes 0.3",
    "random --threads 8 --writes 0.5",
    "random --hints --writes 0.5",
])
def test_workloads_read_right_on_a_running_cluster(cluster, workload):
    [result] = workloads_of(bench(*workload.split(), "--size", "32M", "--reserve", "8M", "--reread",
                                  "--duration", "500ms", "--seed", "1", "--dir", cluster.dir))
    assert result["wrong_reads"] == 0
    assert result["accesses"] > result["misses"] > 0
    assert cluster.status()["health"] == "ok"


def test_donor_failures_lose_nothing():
    results = bench("failure", "--only", "donors", "--size", "256M", "--duration", "1s", "--seed", "1")
    assert len(results["trials"]) == 6
    assert all(workload["wrong_reads"] == 0 and workload["accesses"] > 0 for workload in workloads_of(results))


def test_a_full_host_reports_each_phase_against_its_floor():
    results = bench("full-host", "--services", "2", "--size", "16M", "--scans", "3", "--scan-size", "64M",
                    "--duration", "600ms", "--seed", "1")
    assert [trial["name"] for trial in results["trials"]] == ["alone", "scans", "killed"]
    assert [trial["scan_gib_per_second"] > 0 for trial in results["trials"]] == [False, True, True]
    for trial in results["trials"]:
        services = trial["workloads"][0]
        assert services["wrong_reads"] == 0 and 0.94 < services["hit_rate"] < 0.99
        assert 40 < services["accesses"] / services["queries"] < 60
    floors = {figure["measure"]: figure["value"] for figure in results["figures"] if figure["row"] == "floor"}
    assert floors["hinted, miss p67"] > 6e-6 < floors["asleep, miss p67"]


def test_a_full_host_without_scans_has_room_for_its_reservations():
    results = bench("full-host", "--services", "2", "--size", "64M", "--scans", "0", "--only", "alone", "--no-floor",
                    "--duration", "200ms", "--seed", "1")
    assert results["trials"][0]["workloads"][0]["queries"] > 0


def test_a_forking_neighbour_reads_right(cluster):
    output = farfence("run", "--dir", cluster.dir, "--limit", "8M", "--", FARFENCE, "bench", "workload", "forker",
                      "--size", "16M", "--duration", "1s", "--reread", "--json").stdout
    assert json.loads(output)["wrong_reads"] == 0


@pytest.mark.parametrize("server, phases", [("memcached", "most,paced"), ("redis-server", "paced,snapshot")])
def test_a_store_answers_as_its_native_twin_does(server, phases):
    figures = bench("store", server, "--size", "32M", "--only", phases, "--rate", "500", "--rounds", "1",
                    "--duration", "500ms", "--snapshot-for", "2s", "--seed", "1")["figures"]
    assert {figure["row"] for figure in figures} == set(phases.split(","))
    assert next(figure["value"] for figure in figures if figure["measure"] == "misses a query") > 0


BESIDE_SCANNER = ["store", "memcached", "--size", "16M", "--only", "scans", "--rate", "500", "--rounds", "1",
                  "--duration", "500ms", "--seed", "1", "--scanner"]


def test_a_store_is_measured_beside_a_scanner_that_pages():
    scanner = """exec python3 -uc 'table = b"x" * (256 << 20)\nwhile b"y" not in table: print()'"""
    figures = {figure["measure"]: figure["value"] for figure in bench(*BESIDE_SCANNER, scanner)["figures"]
               if figure["row"] == "scans"}
    assert figures["query p99"] > 0
    assert figures["fetch rate"] > 0


def test_a_scanner_that_ends_fails_the_run():
    result = farfence("bench", *BESIDE_SCANNER, "true", check=False)
    assert result.returncode != 0
    assert "the scanner ended" in result.stderr


def test_a_store_that_answers_wrongly_fails_the_run(tmp_path):
    server = tmp_path / "redis-server"
    server.write_text('#!/bin/sh\nexec redis-server "$@" --set-max-intset-entries 1\n')  # Its members lose their order.
    server.chmod(0o755)
    result = farfence("bench", "store", server, "--size", "16M", check=False)
    assert result.returncode == 1
    assert "WRONG ANSWER" in result.stderr


def overwrite_middle_of_mapping(pid, size):
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "wb", buffering=0) as memory:
        bounds = ([int(bound, 16) for bound in line.split()[0].split("-")] for line in maps)
        memory.seek(next(start for start, end in bounds if size <= end - start < size + MiB) + size // 2)
        memory.write(b"not this")


def test_a_wrong_value_fails_the_run():
    command = [FARFENCE, "bench", "workload", "scan", "--size", "100M", "--duration", "30s", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as run:
        wait_until(lambda: len(os.listdir(f"/proc/{run.pid}/task")) > 1, what="the memory to be filled")
        overwrite_middle_of_mapping(run.pid, 100 * MiB)
        assert json.load(run.stdout)["wrong_reads"] > 0
        assert run.wait() == 1


def test_an_interrupt_leaves_nothing_behind(tmp_path_factory):
    temporary = tmp_path_factory.mktemp("t")
    command = [FARFENCE, "bench", "graph", "--size", "16M", "--duration", "1min"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env={**os.environ, "TMPDIR": temporary}) as run:
        assert any("measuring" in line for line in run.stderr)
        [directory] = temporary.iterdir()
        status = json.loads(farfence("status", "--json", "--dir", directory).stdout)
        run.send_signal(signal.SIGINT)
        assert run.wait(30) == 130
    processes = status["hosts"] + status["donors"] + status["hosts"][0]["partitions"]
    assert [process_state(process["pid"]) for process in processes] == [None] * 5
    assert not directory.exists()


def test_speed_rows_carry_their_floor_and_target():
    [figure] = bench("speed", "--only", "hinted", "--duration", "500ms")["figures"]
    assert figure["ratio"] == pytest.approx(figure["value"] / figure["reference"])
    assert figure["met"] == (figure["ratio"] <= figure["ratio_at_most"])


@pytest.mark.parametrize("words, complaint", [
    ("graph --size 3x", "--size"),
    ("scan --size 1T", "must be from"),
    ("speed --only nothing", "nothing"),
    ("graph --dir somewhere --cache 1G", "excludes"),
])
def test_bad_options_are_refused(words, complaint):
    result = farfence("bench", *words.split(), check=False)
    assert result.returncode == 2
    assert complaint in result.stderr
