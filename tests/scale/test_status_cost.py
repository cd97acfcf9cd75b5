"""What a status costs a fleet with more donors than each host samples."""

import pytest
from crowd import Program, await_warm
from local_cluster import Cluster, wait_until

HOSTS, DONORS, SAMPLED = 2, 28, 8


@pytest.fixture
def fleet():
    with Cluster(hosts=HOSTS, donors=DONORS, cache="16M", donor_size="64M") as cluster:
        cluster.wait_for(lambda status: status["health"] == "ok")
        yield cluster


def heartbeats_around(fleet, *command):
    """It takes a status to count them, so this includes about one of those, and the hosts' routine heartbeats."""
    def count():
        status = fleet.wait_for(lambda status: all("counters" in donor for donor in status["donors"]))
        return sum(donor["counters"]["host_heartbeats"] for donor in status["donors"])

    before = count()
    fleet.cli(*command, check=False)
    return count() - before


def test_a_question_about_a_run_costs_each_host_a_few_heartbeats_but_whatever_speaks_of_copies_is_proven(fleet):
    proof = DONORS * HOSTS
    wait_until(lambda: heartbeats_around(fleet, "explain", "nothing") <= proof + 2 * SAMPLED * HOSTS < 2 * proof)
    # Each is refused or changes nothing. A busy machine may hide a donor from a host, which then does not wait for it.
    for command in ["status"], ["ok-to-stop", "donor0"], ["drain", "donor0", "--cancel"], ["forget", "donor0"]:
        wait_until(lambda: all(heartbeats_around(fleet, *command) > proof + 2 * SAMPLED * HOSTS for _ in range(3)))


def test_the_first_status_after_a_death_counts_no_copy_on_that_donor(fleet):
    with Program(fleet.socket(0), {"limit": "4M"}, "scan", size="16M", rate=1) as program:
        await_warm([program])
        victim = wait_until(lambda: next((view["name"] for view in fleet.node("host0")["donors"]
                                          if view["copies"] > 0 and view["age_seconds"] == 0), None))
        fleet.kill(victim)
        assert [view["state"] for view in fleet.node("host0")["donors"] if view["name"] == victim] == ["down"]
