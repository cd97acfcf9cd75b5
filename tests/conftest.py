"""Fixtures for every test on real processes."""

import contextlib
import os

import pytest

import earlier_releases
from local_cluster import Cluster

pytest_plugins = ["guest_machine", "known_bugs", "scheduling"]

# Since 3.12, Python warns of farfence's threads at a fork.
os.environ["PYTHONWARNINGS"] = "ignore:This process:DeprecationWarning"


@pytest.fixture
def make_cluster(request):
    """Starts clusters, given the options of `farfence up`, and ends them with the test.

    The ends of the nodes' logs are shown if the test fails.
    """
    clusters = []

    def make(kind=Cluster, **options):
        clusters.append(kind(**options))
        if request.node.get_closest_marker("at_once"):
            clusters[-1].run_options["attach"] = "at-once"
        return clusters[-1]

    yield make
    with contextlib.ExitStack() as closing:
        for made in reversed(clusters):
            closing.enter_context(made)
        for made in clusters:
            for name, log in made.logs().items():
                print(f"--- {name}", *log.splitlines()[-20:], sep="\n")
            made.check_takeovers()


@pytest.fixture
def cluster(make_cluster):
    """One host with 64 MiB of cache, and three donors of 1 GiB."""
    return make_cluster(cache="64M", donor_size="1G")


@pytest.fixture(params=earlier_releases.COMMITS)
def earlier(request):
    """The build of each earlier release, or of those that the test names as indirect parameters."""
    if not earlier_releases.is_in_history(request.param):
        pytest.skip(f"this checkout lacks the history of {request.param}")
    return earlier_releases.build(request.param)
