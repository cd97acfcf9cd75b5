"""Real programs give their native output with a quarter of their memory, also when a donor dies."""

import os

import pytest

from jobs import JOBS, Trial
from local_cluster import MiB
from paging import run_far
from polling_cluster import PollingCluster

CLUSTER = {"cache": "128M", "donors": 4, "donor_size": "1G"}
LOOKING = os.environ.get("LOOKS_JOBS", "igraph redis jvm").split()


@pytest.mark.parametrize("job", JOBS, ids=lambda job: job.name)
def test_output_is_native(job, make_cluster, tmp_path):
    native = Trial(job.quick_mib, tmp_path, prefix=[], timeout=120)
    expected = job.run(native)
    cluster = make_cluster(**CLUSTER)
    limit = job.quick_mib * MiB // 4

    calm = run_far(job, native, cluster, limit)
    assert calm.output == expected
    assert calm.misses > 0

    for latency in "3us", "100us", "1ms", "5ms":  # On a fast link, a short job can end before the kill lands.
        cluster = make_cluster(**CLUSTER, latency=latency)
        disturbed = run_far(job, native, cluster, limit, kill_at_misses=1 + calm.misses // 4)
        assert disturbed.output == expected
        if disturbed.misses_at_kill is not None and disturbed.misses > disturbed.misses_at_kill:
            return
    pytest.fail("the job never missed after a donor's death")


@pytest.mark.parametrize("job", [job for job in JOBS if job.name in LOOKING], ids=lambda job: job.name)
def test_output_is_native_with_looks(job, make_cluster, tmp_path):
    native = Trial(job.quick_mib, tmp_path, prefix=[], timeout=120)
    expected = job.run(native)
    cluster = make_cluster(PollingCluster, **CLUSTER)
    cluster.run_options["look_ahead"] = True
    far = run_far(job, native, cluster, job.quick_mib * MiB // 4)
    assert far.output == expected and far.misses > 0
