"""A service whose reservation is in the host's configuration is treated as one that has `--reserve`."""

import pytest

from local_cluster import counters_of, wait_until
from polling_cluster import PollingCluster
from test_cases import PROGRAM


@pytest.fixture
def cluster():
    with PollingCluster(cache="256M", donor_size="1G", reservations="graph=8M,large=128M") as polling:
        yield polling


def test_its_threads_spin(cluster):
    cluster.start([PROGRAM, "--gtest_filter=Nudged.NoCallIsInterrupted", "--gtest_repeat=-1", "--gtest_brief=1"],
                  name="graph", limit="8M")
    wait_until(lambda: counters_of(cluster.pid("host0")) == 1)


def test_its_user_gets_the_same_advice(cluster):
    def advice(**terms):
        return cluster.run(["node", "--version"], **terms).stderr

    assert "--max-semi-space-size=4" in advice(name="large")
    assert advice(name="large") == advice(name="other", reserve="64M").replace("size=2", "size=4")
    assert "--max-semi-space-size" not in advice(name="large", **{"class": "batch"})
