"""What `explain` advises."""

import json
import re

from local_cluster import FARFENCE, MiB, wait_until


def explain(cluster, name, *words):
    """Empty until there is such a run."""
    return json.loads(cluster.cli("explain", name, "--json", *words, check=False).stdout or "{}")


def test_it_names_the_reservation_for_a_slowdown_also_once_the_run_has_ended(make_cluster):
    """The run reads 32 MiB evenly, so it is hardly slowed only if it has them all."""
    cluster = make_cluster(hosts=2, cache="64M")
    run = cluster.start([FARFENCE, "bench", "workload", "random", "--size=32M", "--sleep", "--duration=10min"],
                        name="it", limit="16M", host=1)

    def advised_mib(slowdown):
        return (explain(cluster, "it", "--slowdown", slowdown).get("advised_reserve_bytes") or 0) / MiB

    wait_until(lambda: [each for each in cluster.partitions("it") if each["misses"] > 10_000], timeout=90)
    wait_until(lambda: 24 <= advised_mib("0.1%") <= 48, timeout=90)
    run.kill()
    wait_until(lambda: "ended_seconds_ago" in explain(cluster, "it"))
    assert advised_mib("1.001") > max(16, advised_mib("1000x"))
    text = cluster.cli("explain", "it", "--slowdown", "1.001").stdout
    assert f"--reserve {advised_mib('1.001'):.0f}M" in text and "<- peak" in text
    assert "Its own --limit holds it to 16 MiB" in text and f"--limit {advised_mib('1.001'):.0f}M" in text
    assert 4 <= len(re.findall(r"^\S+ [KM]iB +\S+x ", text, re.MULTILINE)) <= 7
    assert cluster.cli("set", "it", "--limit", "0", check=False).returncode == 1


def test_it_refuses_what_is_no_slowdown(cluster):
    for text in "1", "0.5", "fast", "", "nan", "2 times":
        result = cluster.cli("explain", "it", "--slowdown", text, check=False)
        assert result.returncode == 2 and "--slowdown" in result.stderr


def test_it_knows_the_most_that_the_host_would_grant(cluster):
    cluster.start(["sleep", "600"], name="it", headroom="4M", attach="at-once")
    most = wait_until(lambda: explain(cluster, "it"))["reservable_bytes"]
    wait_until(lambda: cluster.partitions("it"))
    assert "left to reserve" in cluster.cli("set", "it", "--reserve", most + 4096, check=False).stderr
    cluster.cli("set", "it", "--reserve", most)


def test_set_finds_a_small_run_and_never_guesses_the_host(make_cluster):
    cluster = make_cluster(hosts=2, cache="64M")

    def start_on(host):
        assert cluster.start(["sh", "-c", "echo; read _"], name="it", attach="late", host=host).stdout.readline()

    start_on(0)
    assert "on host0" in cluster.cli("set", "it", "--reserve=8M").stdout
    start_on(1)
    assert "--host" in cluster.cli("set", "it", "--reserve=0", check=False).stderr
    cluster.kill("host0")
    assert "--host" in cluster.cli("set", "it", "--reserve=0", check=False).stderr
