"""A process with so many threads that they are woken in rounds."""

import json

from local_cluster import farfence


def test_every_thread_of_a_crowd_is_woken_and_reads_right(cluster):
    # The run ends only when every thread has finished its query.
    run = farfence("bench", "random", "--threads", "300", "--writes", "0.2", "--size", "128M", "--reserve", "8M",
                   "--reread", "--duration", "500ms", "--seed", "1", "--dir", cluster.dir, "--json", timeout=300)
    [result] = json.loads(run.stdout)["trials"][0]["workloads"]
    assert result["wrong_reads"] == 0
    assert result["misses"] > 0
    assert cluster.status()["health"] == "ok"
