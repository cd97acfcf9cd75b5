"""Donors that join a running fleet are found and filled."""

import time

from holder import Holder


def loads(status):
    return [donor["committed_bytes"] for donor in status["donors"]]


def is_even(status):
    assert status["single_copy_bytes"] == 0
    mean = 2 * sum(host["committed_bytes"] for host in status["hosts"]) / len(status["donors"])
    return all(0.8 * mean <= load <= 1.15 * mean for load in loads(status))


def test_new_donors_are_filled_with_two_copies_throughout(make_cluster):
    cluster = make_cluster(hosts=3, donors=3, cache="64M", donor_size="1G")
    holders = [Holder(cluster, mib=112, host=host) for host in range(3)]
    hosts = [host["pid"] for host in cluster.status()["hosts"]]

    cluster.up(donors=5)
    status = cluster.wait_for(is_even, timeout=120)
    assert [host["pid"] for host in status["hosts"]] == hosts

    # The pages went with the copies, and no move left both in one place.
    cluster.kill("donor0")
    for holder in holders:
        holder.check()


def test_an_even_fleet_is_left_alone(make_cluster):
    cluster = make_cluster(donors=4, cache="64M", donor_size="1G")
    Holder(cluster, mib=112)
    cluster.wait_for(lambda status: max(loads(status)) - min(loads(status)) <= 16 << 20, timeout=120)
    time.sleep(2)  # The balancer may begin another round.
    most = loads(cluster.status())

    def have_moves_ended(status):
        assert all(load <= limit for load, limit in zip(loads(status), most)), "another move began"
        return sum(loads(status)) == 2 * status["hosts"][0]["committed_bytes"]

    before = loads(cluster.wait_for(have_moves_ended))
    time.sleep(3)
    assert loads(cluster.status()) == before
