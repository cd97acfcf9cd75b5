"""A modelled fleet whose nodes have little processor time comes to rest after each upset."""

import random

import pytest
from test_scale import model

SMALL_NODES = {"hosts": 30, "donors": 20, "stored": "1G", "link": "25Gbit", "writing_scans": 0, "reading_scans": 0,
               "faults": 0, "donors_cores": 0.04, "hosts_cores": 0.04, "limit": "24s"}


def upset(kind, **options):
    return model(kind, **SMALL_NODES | options)


def assert_at_rest(outcome, usual_rate):
    assert outcome["rates_after"][-1] <= 1.3 * usual_rate, outcome
    assert outcome["donors_shunned"][-1] == 0 and outcome["single_copy_bytes"] == 0, outcome


@pytest.mark.parametrize("seed", range(1, 7))
def test_after_an_overload(seed):
    dice = random.Random(seed)
    outcome = upset("overload", seed=seed, processes=4 if seed % 3 else 0, lasts=f"{dice.randint(3, 20)}s",
                    donors_keep=dice.uniform(0.005, 0.03), hosts_keep=1 if seed % 2 else dice.uniform(0.005, 0.03))
    assert_at_rest(outcome, outcome["rate_before"])


def test_after_a_restart_of_all_donors():
    outcome = upset("restart")
    assert_at_rest(outcome, outcome["rate_before"])


def test_after_a_start_of_all_hosts_at_once():
    ample = upset("start", processes=0, donors_cores=0, hosts_cores=0)
    assert_at_rest(upset("start", processes=0, donors_cores=0.02), ample["rates_after"][-1])


def test_second_reads_do_not_keep_up_an_overload():
    """The services take a third of what the donors can serve, and never wait for an answer."""
    outcome = upset("overload", hosts=10, donors=6, donors_cores=0.25, hosts_cores=0, faults=1000, lasts="500ms",
                    limit="12s")
    assert outcome["rates_after"][0] <= 1.3 * outcome["rate_before"], outcome
    assert_at_rest(outcome, outcome["rate_before"])


def test_a_donor_that_falls_behind_gets_fewer_writes_and_is_seldom_gone_around():
    """Two of ten can take a third of their share of the writes. The fleet has 1,280 extents."""
    outcome = upset("overload", hosts=30, donors=10, processes=8, donors_cores=0.5, hosts_cores=1, hosts_keep=1,
                    weak_donors=2, donors_keep=0.15, writes=1000, latency="1ms", settle="60s", lasts="15s", limit="6s")
    assert outcome["mean_single_extents_during"] < 180 and outcome["write_p99_during"] < 0.35, outcome
    assert_at_rest(outcome, outcome["rate_before"])


def test_modelled_links_charge_for_each_packet():
    def pages_written(packet_cost):
        return upset("overload", hosts=6, donors=6, donors_cores=0, hosts_cores=0, writes=2000, lasts="2s", limit="0s",
                     packet_cost=packet_cost, slow_link="25Gbit")["pages_written_during"]

    # Six links pass 12,000 packets in that time, and each page takes two.
    assert pages_written("1ms") <= 6000 < pages_written("10us") / 2
