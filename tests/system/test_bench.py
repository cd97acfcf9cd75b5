"""`farfence bench`: that its answers are right and it tidies up. Speeds are for the benchmark to judge."""

import itertools
import json
import os
import re
import signal
import subprocess

import pytest

from local_cluster import BUILD, FARFENCE, MiB, farfence, process_state, wait_until

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# Unpaced, so that a run spans several turnovers of its cache: the hit rate swings within each.
SMALL_GRAPH = ["graph", "--size", "64M", "--rate", "0", "--duration", "3s", "--seed", "1"]


def bench(*words, **options):
    return json.loads(farfence("bench", *words, "--json", timeout=300, **options).stdout)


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
    "random --threads 2 --zipf 0.99",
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


@pytest.mark.timed
def test_a_full_host_reports_each_phase_against_its_floor():
    results = bench("full-host", "--services", "2", "--size", "16M", "--scans", "3", "--scan-size", "64M",
                    "--duration", "600ms", "--seed", "1")
    assert [trial["name"] for trial in results["trials"]] == ["native", "alone", "scans", "killed"]
    native, *far = results["trials"]
    assert native["workloads"][0]["hit_rate"] > 0.9999 and native["stolen_cores"] >= 0
    assert [figure["reference"] for figure in results["figures"] if figure.get("reference_name") == "native"] == [
        pytest.approx(native["workloads"][0]["query_p99_us"] / 1e6)] * 2
    assert [trial["scan_gib_per_second"] > 0 for trial in far] == [False, True, True]
    for trial in far:
        services = trial["workloads"][0]
        assert services["wrong_reads"] == 0 and 0.94 < services["hit_rate"] < 0.99
        assert 40 < services["accesses"] / services["queries"] < 60
    floors = {figure["measure"]: figure["value"] for figure in results["figures"] if figure["row"] == "floor"}
    assert floors["hinted, miss p67"] > 6e-6 < floors["asleep, miss p67"]


def test_a_full_host_without_scans_has_room_for_its_reservations():
    results = bench("full-host", "--services", "2", "--size", "64M", "--scans", "0", "--only", "alone", "--no-floor",
                    "--duration", "200ms", "--seed", "1")
    assert results["trials"][0]["workloads"][0]["queries"] > 0


SMALL_HOST = ["full-host", "--services", "2", "--size", "16M", "--no-floor", "--duration", "300ms", "--seed", "1"]


def values_of(results):
    return {(figure["row"], figure["measure"]): figure["value"] for figure in results["figures"]}


def script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def test_look_ups_on_two_hosts_read_right_through_a_restart_and_a_repair():
    trials = bench(*SMALL_HOST, "--neighbours", "look-ups", "--jobs", "2", "--job-size", "64M", "--hosts", "2",
                   "--only", "alone,look-ups,restarted,killed", "--until-repaired")["trials"]
    assert [trial["name"] for trial in trials] == ["alone", "look-ups", "restarted", "killed"]
    assert ["repair_seconds" in trial for trial in trials] == [False, False, True, True]
    assert trials[0]["workloads"][1]["accesses"] == 0
    assert trials[-1]["workloads"][1]["fetched_gib_per_second"] > 0
    assert all(trial["host_cores"] > 0 and trial["workloads"][0]["wrong_reads"] == 0 for trial in trials)


def test_a_flood_is_one_reserved_process_of_many_threads():
    [trial] = bench(*SMALL_HOST, "--neighbours", "flood", "--job-size", "64M", "--only", "flood")["trials"]
    flood = trial["workloads"][1]
    assert flood["name"] == "1 x random" and "--threads=256" in flood["arguments"]
    assert flood["wrong_reads"] == 0


def test_joins_are_checked(tmp_path):
    joins = [*SMALL_HOST, "--neighbours", "joins", "--jobs", "1", "--job-size", "1M", "--only", "joins", "--engine"]
    [trial] = bench(*joins, "sqlite3")["trials"]
    assert trial["workloads"][1]["name"] == "1 x join" and trial["workloads"][1]["wrong_reads"] == 0
    wrong = script(tmp_path / "engine", 'sed -u "s/sum(/1 + sum(/" | sqlite3 "$@"')
    result = farfence("bench", "workload", "join", "--size", "1M", "--engine", wrong, "--json", check=False)
    assert result.returncode == 1 and json.loads(result.stdout)["wrong_reads"] > 0


@needs_root
def test_real_frames_carry_every_page():
    result = farfence("bench", "scan", "--size", "32M", "--cache", "16M", "--mtu", "1500", "--duration", "200ms")
    frames, mean_bytes = map(int, re.search(r"(\d+) frames of (\d+) bytes", result.stderr).groups())
    assert mean_bytes <= 1514
    assert frames * mean_bytes > 2 * 16 * MiB  # Two copies of what does not fit the cache.


def test_misses_are_counted_for_each_mix():
    results = bench("misses", "--size", "32M", "--threads", "8", "--zipf", "0.5", "--duration", "300ms", "--seed", "1")
    assert [figure["row"] for figure in results["figures"]] == ["8 threads, 0% writes", *["8 threads, 30% writes"] * 2]
    assert results["figures"][-1]["reference"] == results["figures"][0]["value"]
    assert all(workload["written_gib_per_second"] >= 0 for workload in workloads_of(results))
    assert [workload["wrong_reads"] for workload in workloads_of(results)] == [0, 0]
    assert all(figure["cores"] > 0 for figure in results["figures"])


def test_stalls_are_timed_for_each_call():
    values = values_of(bench("stalls", "--size", "32M", "--seed", "1"))
    assert {row for row, _ in values} == {"steady", "fork", "munmap"}
    assert all(value > 0 for value in values.values())


def test_restarts_and_a_forgotten_host_lose_nothing():
    results = bench("failure", "--only", "restarts", "--size", "64M", "--duration", "200ms", "--seed", "1")
    assert ["repair_seconds" in trial for trial in results["trials"]] == [False, True, True, True]
    assert all(workload["wrong_reads"] == 0 for workload in workloads_of(results))


def test_one_donor_gives_its_callers_their_pages_through_restarts():
    values = values_of(bench("donor", "--size", "32M", "--callers", "2", "--rates", "2000", "--duration", "200ms"))
    assert values["2k/s", "p50"] > 6e-6  # The simulated link's round trip.
    assert values["restart in order", "rereading all"] > 0 < values["restart after a kill", "rereading all"]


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


@pytest.mark.parametrize("server", ["memcached", "redis-server"])
@pytest.mark.parametrize("keys", ["1", "20"])
def test_a_store_keeps_the_values_that_replace_others(server, keys):
    values = values_of(bench("store", server, "--mix", "--keys", keys, "--size", "16M", "--only", "most",
                             "--rounds", "1", "--duration", "300ms", "--seed", "1"))
    assert {row for row, _ in values} == {"load", "most"}
    assert values["load", "time"] > 0 < values["load", "written back"]
    assert values["most", "queries"] > 0


SMALL_SERVICE = ["--size", "16M", "--rounds", "1", "--duration", "200ms", "--seed", "1"]


@pytest.mark.parametrize("language", ["c++", "java", "go", "node", "python"])
def test_a_service_answers_right_through_collections_and_a_death(language):
    local = "0.25" if language == "node" else "0.6"  # Most of so small a Node is its code, which is never far.
    values = values_of(bench("service", language, *SMALL_SERVICE, "--local", local, "--only", "killed"))
    assert values["paced", "pages_read a query"] > 0 < values["killed", "longest"]
    assert (("paced", "a collection") in values) == (language != "c++")


def with_program(folder, name, text):
    """An environment in which this script stands in for a program."""
    script(folder / name, text)
    return {**os.environ, "PATH": f"{folder}:{os.environ['PATH']}"}


def test_a_service_that_keeps_a_stale_post_fails_the_run(tmp_path):
    stale = "s/vertices.int(vertex)..post = Post(text)/vars(vertices[int(vertex)]).setdefault('post', Post(text))/"
    environment = with_program(tmp_path, "python3", f'exec /usr/bin/python3 -c "$(sed "{stale}" "$1")" "$2"')
    result = farfence("bench", "service", "python", *SMALL_SERVICE, check=False, env=environment)
    assert result.returncode == 1 and "WRONG ANSWER" in result.stderr


@pytest.mark.parametrize("words", ["c++", "sqlite3"])
def test_a_saving_follows_from_the_slowdowns(words):
    *curve, saved = bench("saving", words, *SMALL_SERVICE)["figures"]
    quick = list(itertools.takewhile(lambda figure: figure["value"] <= 1.05, curve))
    least_local = min([100, *(int(figure["row"].partition("%")[0]) for figure in quick)])
    assert curve and saved["value"] == pytest.approx(1 - least_local / 100)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs four CPUs")
def test_donors_take_no_core_from_a_program_whose_saving_is_measured(tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "lib").symlink_to(BUILD / "lib")
    note_cpus = f"""for pid in $({FARFENCE} status --json "$2" | grep -oP '"pid": *\\K[0-9]+'); do
        grep -oP 'Cpus_allowed:\\s*\\K.*' /proc/$pid/status; done > {tmp_path}/cpus"""
    script(tmp_path / "bin/farfence", f'if [ "$1" = set ]; then {note_cpus}; fi; exec {FARFENCE} "$@"')
    bench("saving", "c++", *SMALL_SERVICE, "--build", tmp_path)
    masks = {int(mask.replace(",", ""), 16) for mask in (tmp_path / "cpus").read_text().split()}
    assert len(masks) == 2 and min(masks) & max(masks) == 0


@pytest.mark.parametrize("allocators, habits, count", [
    ("glibc", "small-maps,large-maps,discard,lazy-free,seal,waves,sparse,unwritten,outgrow", 9),
    ("jemalloc,tcmalloc,mimalloc", "buffers,grow,seal", 6),
    ("python,java,go", "buffers,waves,sparse,unwritten,grow,recursion", 17),
])
def test_habits_give_the_native_sums(allocators, habits, count):
    figures = bench("habits", "--with", allocators, "--only", habits, "--duration", "1ms", "--seed", "1")["figures"]
    assert len([figure for figure in figures if figure.get("ratio", 0) > 0]) == count
    assert any(figure["value"] > 0 for figure in figures if figure["measure"].endswith("faults"))


def test_a_habit_whose_sums_differ_fails_the_run(tmp_path):
    environment = with_program(tmp_path, "python3", 'while read -r _; do echo $$ 1000000000; done')
    result = farfence("bench", "habits", "--with", "python", "--only", "waves", check=False, env=environment)
    assert result.returncode == 1 and "WRONG VALUE" in result.stderr


@needs_root
@pytest.mark.timed
def test_large_processes_are_timed_through_their_daemons_troubles():
    values = values_of(bench("large", "--processes", "2", "--size", "256M", "--graph-size", "16M", "--hang", "300ms",
                             "--duration", "200ms", "--seed", "1"))
    assert {row for row, _ in values} == {"calls", "steady", "in-order", "killed", "hung"}
    assert values["calls", "fork"] > 0 < values["killed", "copies checked in"]
    assert values["hung", "longest access"] > 0.2


@pytest.mark.parametrize("words", [["--size", "8M"], ["--size", "4M", "--engine", "sqlite3"]])
def test_jobs_that_start_together_are_compared_with_their_best_order(words):
    *orders, together = bench("together", "--jobs", "4", "--cache", "20M", "--passes", "1", *words)["figures"]
    assert len(orders) > 2 and together["reference"] == min(order["value"] for order in orders)


def on_two_cpus():
    """For benchmarks that load every CPU that they have."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])


@pytest.mark.timed
def test_waits_for_leaving_pages_are_told_from_misses():
    values = values_of(bench("leaving", "--size", "16M", "--duration", "1s", preexec_fn=on_two_cpus))
    assert {row for row, _ in values} == {"leaving pages", "misses", "writes"}
    assert values["misses", "longest wait"] > 6e-6


@needs_root
@pytest.mark.timed
def test_a_busy_machine_takes_its_share_of_each_core():
    result = farfence("bench", "graph", "--size", "16M", "--duration", "2s", "--busy", "--busy-share", "0.2",
                      preexec_fn=on_two_cpus)
    assert 10 < float(re.search(r"--busy took ([\d.]+)%", result.stderr)[1]) < 50


def test_another_builds_programs_are_measured(tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "lib").symlink_to(BUILD / "lib")
    script(tmp_path / "bin/farfence", f'echo "$LD_LIBRARY_PATH" "$@" >> {tmp_path}/calls; exec {FARFENCE} "$@"')
    bench("scan", "--size", "16M", "--duration", "100ms", "--build", tmp_path, "--run-option=--compress")
    calls = [line.split() for line in (tmp_path / "calls").read_text().splitlines()]
    assert {call[1] for call in calls} == {"up", "run", "status", "down"}
    assert all(call[0].startswith(f"{tmp_path}/lib") and ("--compress" in call) == (call[1] == "run") for call in calls)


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


@pytest.mark.parametrize("fault, words", [
    ("--set-max-intset-entries 1", []),  # Its members lose their order.
    ("--maxmemory 8mb --maxmemory-policy allkeys-random", ["--mix"]),
])
def test_a_store_that_answers_wrongly_fails_the_run(tmp_path, fault, words):
    server = script(tmp_path / "redis-server", f'exec redis-server "$@" {fault}')
    result = farfence("bench", "store", server, "--size", "16M", *words, check=False)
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
    ("service cobol", "cobol"),
    ("store memcached --keys 20", "--mix"),
    ("graph --busy --busy-share 0.9", "--busy-share"),
    ("speed --only nothing", "nothing"),
    ("full-host --neighbours joins --only scans", "joins"),
    ("graph --dir somewhere --cache 1G", "excludes"),
])
def test_bad_options_are_refused(words, complaint):
    result = farfence("bench", *words.split(), check=False)
    assert result.returncode == 2
    assert complaint in result.stderr
