"""Status reports no wait where no thread waits."""

import time

from polling_cluster import PollingCluster
from tenants import Tenant


def test_services_that_have_only_read_while_writes_must_wait_are_not_waiting(make_cluster):
    cluster = make_cluster(PollingCluster, donors=2, cache="64M")
    services = [Tenant(cluster, f"service{index}", "fill 32", reserve="4M", limit="4M") for index in range(3)]
    cluster.kill("donor0")
    cluster.wait_for(lambda status: status["single_copy_bytes"] != 0)
    for service in services * 3:
        service.do("check")
    time.sleep(3)
    waits = {partition["name"]: partition["longest_wait_seconds"] for partition in cluster.partitions()}
    assert max(waits.values()) < 2.5, f"an idle service is said to wait: {waits}"
