"""`status`, `top`, `explain`, `set`, `doctor` and `metrics`."""

import json
import os
import pty
import re
import socket
import subprocess
import sys
import time
import urllib.parse
import urllib.request

import pytest

from holder import Holder
from local_cluster import FARFENCE, ROOT, MiB, execute, wait_until

pytestmark = pytest.mark.at_once  # Small programs stand for paged ones here.

AWKWARD_NAME = 'a\x1b[2J\n"{x}\\ \u00e9'


def codes(status):
    return [problem["code"] for problem in status["problems"]]


def test_status_gives_the_verdict_first_and_then_the_remedy(make_cluster):
    cluster = make_cluster(donors=2)
    holder = Holder(cluster)
    assert cluster.cli("status").stdout.startswith("OK: 1 of 1 hosts and 2 of 2 donors up")

    cluster.kill("donor0")
    status = cluster.status()
    assert status["single_copy_bytes"] >= 48 * MiB and status["repair"]["seconds_left"] is None
    assert {"TOO_FEW_DONORS", "SINGLE_COPY", "DONOR_DOWN"} <= set(codes(status))
    text = cluster.cli("status").stdout
    assert text.startswith("ERROR") and "donor0 (not running)" in text and "Start the daemon again" in text

    cluster.up()
    cluster.wait_for(lambda status: status["health"] == "ok")
    holder.check()


def test_status_estimates_the_time_left_of_a_repair(make_cluster):
    cluster = make_cluster(link="200Mbit")
    Holder(cluster)
    cluster.kill("donor0")
    wait_until(lambda: re.search(r"Repairing .*/s, with about \d+ s left", cluster.cli("status").stdout), timeout=60)


def test_a_silent_host_is_not_taken_for_a_healthy_one(cluster):
    holder = Holder(cluster)
    cluster.pause("host0")
    status = cluster.status()
    assert (status["health"], codes(status), status["hosts"][0]["state"]) == ("error", ["HOST_DOWN"], "down")
    assert status["single_copy_bytes"] == status["unverified_bytes"] >= 48 * MiB
    cluster.resume("host0")
    holder.check()


def test_names_stay_text_in_every_output(cluster):
    Holder(cluster, name=AWKWARD_NAME)
    Holder(cluster, mib=1, name=os.fsdecode(b"bad\xff"))
    assert {partition["name"] for partition in cluster.partitions()} == {AWKWARD_NAME, "bad\ufffd"}
    for words in ["top", "--interval=1ms"], ["explain", AWKWARD_NAME], ["metrics", "--once"]:
        text = cluster.cli(*words).stdout
        assert "\x1b" not in text and "x1b[2J" in text
    execute(["promtool", "check", "metrics"], input=cluster.cli("metrics", "--once").stdout)


def test_top_puts_the_busiest_first(cluster):
    Holder(cluster, mib=1, name="idle")
    busy = Holder(cluster, name="busy")
    print("\n" * 10_000, file=busy.process.stdin, flush=True)
    rows = json.loads(cluster.cli("top", "--json", "--sort", "faults").stdout)["partitions"]
    assert [row["name"] for row in rows] == ["busy", "idle"]
    assert rows[0]["pages_read_per_second"] > 0 == rows[1]["pages_read_per_second"]


# Writes too few of the pages that it reads for that to be expected, so they arrive write-protected.
UPDATER = """import random
b = bytearray(b'x') * (48 << 20)
while True:
    if b[at := random.randrange(len(b))] and random.random() < 0.35:
        b[at] ^= 1"""


def test_top_and_metrics_say_why_each_partition_waits(make_cluster):
    cluster = make_cluster(cache="64M", latency="2ms")
    cluster.start([sys.executable, "-c", UPDATER], name="updater", limit="16M")
    cluster.start([FARFENCE, "bench", "workload", "scan", "--size=48M", "--duration=10min"], name="scan", limit="16M")

    def busy_rows():
        rows = {row["name"]: row for row in json.loads(cluster.cli("top", "--json", "--sort=p99").stdout)["partitions"]}
        return (len(rows) == 2 and rows["scan"]["pages_ahead_used_per_second"] > 0
                and rows["updater"]["write_protect_faults_per_second"] > 20 and rows)

    rows = wait_until(busy_rows, timeout=90)
    updater = rows["updater"]
    assert updater["write_protect_faults"] < updater["faults"]
    assert 0.003 < updater["miss_p50_seconds"] < updater["miss_p99_seconds"]  # A round trip takes 4 ms.
    assert rows["scan"]["pages_ahead_used"] > rows["scan"]["pages_ahead_wasted"]
    assert re.search(r"WP/s .* P99 .* WASTED/s .*updater .* ms ", cluster.cli("top").stdout, re.DOTALL)

    text = cluster.cli("metrics", "--once").stdout
    own = {name: float(value) for name, value in
           re.findall(r'farfence_partition_(\w+){host="host0",partition="updater"} (\S+)', text)}
    assert own["miss_seconds_count"] == pytest.approx(own["misses_total"], rel=0.1)
    assert own["write_protect_faults_total"] >= updater["write_protect_faults"]


def test_top_redraws_on_a_terminal(cluster):
    ours, theirs = pty.openpty()
    subprocess.run([FARFENCE, "top", "--dir", cluster.dir, "--count=2", "--interval=1ms"], stdout=theirs, check=True)
    os.close(theirs)
    screen = b""
    while screen.count(b"process(es)") < 2:
        screen += os.read(ours, 4096)
    os.close(ours)
    assert screen.count(b"\x1b[H") == 2


def test_set_changes_a_run_and_explain_shows_it(make_cluster):
    cluster = make_cluster(hosts=2, cache="64M")
    holder = Holder(cluster, name="graph", host=1)
    cluster.cli("set", "graph", "--reserve", "24M", "--limit", "32M", "--class", "latency")
    run = json.loads(cluster.cli("explain", "graph", "--json").stdout)
    assert (run["host"], run["class"], run["reserved_bytes"], run["limit_bytes"]) == (
        "host1", "latency", 24 * MiB, 32 * MiB)
    assert "reserved 24 MiB" in cluster.cli("explain", "graph").stdout

    assert cluster.cli("set", "graph", "--reserve", "1G", "--limit", "0", check=False).returncode == 1
    assert cluster.partitions("graph")[0]["reserved_bytes"] == 24 * MiB
    assert "no host has a run" in cluster.cli("explain", "other", check=False).stderr
    assert "no run named 'other'" in cluster.cli("explain", "other", "--host", "1", check=False).stderr
    holder.check()

    Holder(cluster, mib=1, name="graph", host=0)
    assert "--host" in cluster.cli("set", "graph", "--reserve", "0", check=False).stderr
    cluster.cli("set", "graph", "--host", "1", "--reserve", "0")
    assert [partition["reserved_bytes"] for partition in cluster.partitions()] == [0, 0]


def test_explain_plots_the_miss_curve(cluster):
    source = "import random\nb = bytearray(96 << 20)\nwhile True: b[random.randrange(len(b))] = 1"
    cluster.start([sys.executable, "-c", source], name="random")
    wait_until(lambda: re.search("# <- quota", cluster.cli("explain", "random", check=False).stdout), timeout=60)


@pytest.mark.parametrize("workload", [["random", "--size=20M"], ["graph", "--size=96M"], ["scan", "--size=64M"]],
                         ids=lambda words: words[0])
@pytest.mark.timed
def test_explain_agrees_with_the_counters_at_the_quota(cluster, workload):
    """Each figure must lie within 20% of what the counters showed over some stretch much like its own."""
    cluster.start([FARFENCE, "bench", "workload", *workload, "--sleep", "--duration=10min"], name="it", limit="17M")
    wait_until(lambda: [partition for partition in cluster.partitions() if partition["misses"] > 200], timeout=60)
    counts = []
    while not counts or counts[-1][0] - counts[0][0] < 4:
        counts.append((time.monotonic(), cluster.partitions()[0]["misses"]))
        time.sleep(0.05)
    run = json.loads(cluster.cli("explain", "it", "--json").stdout)
    now = time.monotonic()
    counts.append((now, cluster.partitions()[0]["misses"]))
    rates = [(last - first) / (end - start) for start, first in counts for end, last in counts
             if end > now - 1 and 1.5 < end - start < 3]
    [at_quota] = [point["misses_per_second"] for point in run["curve"] if point["bytes"] == run["quota_bytes"]]
    assert 0.8 * min(rates) <= at_quota <= 1.2 * max(rates)

    text = cluster.cli("explain", "it").stdout
    assert re.search(r"Quota (.*?);", text)[1] == re.search(r"(\S+ \S+) .*<- quota", text)[1]


def test_doctor_pages_for_real_and_names_remedies(cluster):
    assert re.search(r"ok +paging +[1-9]\d* pages", cluster.cli("doctor").stdout)
    cluster.kill("donor0")
    cluster.kill("donor1")
    result = cluster.cli("doctor", "--json", check=False)
    failed = {check["name"]: check["detail"] for check in json.loads(result.stdout)["checks"] if not check["ok"]}
    assert result.returncode == 1 and set(failed) == {"fleet", "paging"}
    assert "Start a donor" in failed["fleet"]


def start_exporter(cluster):
    exporter = cluster.spawn([FARFENCE, "metrics", "--dir", cluster.dir, "--listen", "127.0.0.1:0"])
    return re.search(r"http://(.*)/metrics", exporter.stdout.readline())[1]


def get(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
        return response.read().decode()


def start_prometheus(cluster, target, tmp_path):
    """Returns a function that answers a query."""
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [
        {"job_name": "farfence", "scrape_interval": "1s", "static_configs": [{"targets": [target]}]}]}))
    prometheus = cluster.spawn(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
                                "--web.listen-address=127.0.0.1:0"], cwd=tmp_path, stderr=subprocess.STDOUT)
    log = ""
    while "ready to receive" not in log or not (address := re.search(r'"Listening on" address=(\S+)', log)):
        log += next(prometheus.stdout)
    url = f"http://{address[1]}/api/v1/query?query="
    return lambda query: json.loads(get(url + urllib.parse.quote(query)))["data"]["result"]


def test_prometheus_scrapes_the_exporter(cluster, tmp_path):
    Holder(cluster, name="graph", reserve="8M")
    target = start_exporter(cluster)
    assert "cannot listen" in cluster.cli("metrics", "--listen", target, check=False).stderr
    ask = start_prometheus(cluster, target, tmp_path)
    [sample] = wait_until(lambda: ask("farfence_partition_reserved_bytes"), timeout=60)
    assert (sample["metric"]["partition"], float(sample["value"][1])) == ("graph", 8 * MiB)

    exported = get(f"http://{target}/metrics") + "farfence_problem"
    for name in re.findall(r"farfence_\w+", (ROOT / "packaging/prometheus/alerts.yml").read_text()):
        assert name in exported


def test_every_query_of_the_dashboard_has_an_answer(cluster, tmp_path):
    Holder(cluster, name="graph")
    cluster.kill("donor0")  # So that there is a problem to show.
    ask = start_prometheus(cluster, start_exporter(cluster), tmp_path)
    dashboard = json.loads((ROOT / "packaging/prometheus/grafana-dashboard.json").read_text())
    queries = [(target["expr"], re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
               for panel in dashboard["panels"] for target in panel.get("targets", [])]
    for variable in dashboard["templating"]["list"][1:]:
        series, label = re.fullmatch(r"label_values\((.*), (\w+)\)", variable["query"]).groups()
        queries.append((series, [label]))
    assert len(queries) > 20
    for query, labels in queries:
        for name, value in ("$host", "host0"), ("$partition", "graph"), ("$__rate_interval", "1m"):
            query = query.replace(name, value)
        assert set(labels) <= set(wait_until(lambda: ask(query), timeout=60, what=query)[0]["metric"]), query


def test_a_runs_counters_do_not_fall_when_one_of_its_processes_ends(cluster):
    def counters():
        text = get(f"http://{target}/metrics")
        lines = re.findall(r"^(farfence_partition_\w+_(?:total|bucket){.*}) (.*)", text, re.M)
        return {series: float(value) for series, value in lines}

    target = start_exporter(cluster)
    Holder(cluster, mib=1, name="graph")
    larger = Holder(cluster, name="graph", limit="4M")
    larger.check()
    before = counters()
    larger.process.kill()
    wait_until(lambda: len(cluster.partitions("graph")) == 1)
    for after in counters(), counters():
        assert before and all(count <= after[series] for series, count in before.items())
        assert sum(after.values()) < 1.5 * sum(before.values())


def test_the_exporter_cuts_off_an_endless_request(cluster):
    target = start_exporter(cluster)
    host, port = target.split(":")
    with socket.create_connection((host, port), timeout=30) as connection, pytest.raises(ConnectionError):
        for _ in range(256):
            connection.sendall(b"x" * MiB)
    assert 'farfence_health{verdict="ok"} 1' in get(f"http://{target}/metrics")


def test_the_alert_rules():
    execute(["promtool", "test", "rules", ROOT / "packaging/prometheus/alerts_test.yml"])
