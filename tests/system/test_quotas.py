"""The controller on real processes. Its figures are for `farfence bench quotas` and the simulator to judge."""

import json

from local_cluster import FARFENCE, MiB, wait_until


def start(cluster, name, *workload):
    cluster.start([FARFENCE, "bench", "workload", *workload, "--duration", "10min"], name=name)
    wait_until(lambda: cluster.partitions(name))


def explain(cluster, name):
    return json.loads(cluster.cli("explain", name, "--json").stdout)


def test_a_scan_that_fits_gives_way_to_an_undeclared_service(make_cluster):
    cluster = make_cluster(cache="64M")
    start(cluster, "scan", "scan", "--size", "24M", "--rate", "500", "--sleep")
    wait_until(lambda: cluster.partitions("scan")[0]["resident_bytes"] >= 24 * MiB)
    start(cluster, "graph", "graph", "--size", "192M", "--sleep")
    # A scan that fits shows what it is only once it has lost frames.
    wait_until(lambda: (scan := explain(cluster, "scan"))["quota_bytes"] < 6 * MiB and scan["behaviour"] == "scanning",
               timeout=90)

    wait_until(lambda: explain(cluster, "graph")["moves"])
    graph = explain(cluster, "graph")
    misses = [point["misses_per_second"] for point in graph["curve"]]
    assert graph["quota_bytes"] > 48 * MiB
    assert misses == sorted(misses, reverse=True) and misses[0] > 2 * misses[-1]
