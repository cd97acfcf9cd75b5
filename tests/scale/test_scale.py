"""Small forms of the runs in docs/scale.md. The model's time is simulated, so its figures can be held to limits."""

import json

import births
import one_machine
import pytest
import stalls
from local_cluster import BUILD, execute, flags


def model(change, **options):
    options = {"seed": 1, "hosts": 60, "donors": 8, "processes": 4, "link": "2Gbit", "faults": 500,
               "writing_scans": 2, "rewriting_scans": 0, **options}
    return json.loads(execute([BUILD / "tests" / "fleet_model", change, *flags(**options)]).stdout.splitlines()[-1])


@pytest.mark.known_bug("pauses-keep-windows-shut", shows="the window stays shut")
def test_a_window_that_one_of_many_programs_uses_soon_opens():
    words = ["--gtest_also_run_disabled_tests", "--gtest_filter=*AShareSoonGrows*"]
    result = execute([BUILD / "tests" / "link_test", *words], check=False)
    if result.returncode:
        pytest.fail(result.stdout)


def test_a_modelled_repair_gets_its_share_and_spares_faults():
    outcome = model("kill", stored="2G")
    assert outcome["finished"] and outcome["single_copy_bytes"] == 0
    # The grace period, then the rate that repairs 1.5 TiB among 39 donors in the rest of a minute.
    assert outcome["seconds"] <= 3 + 1.1 * outcome["copied_bytes"] * 8 / 7 / (0.24 * 2e9)
    assert outcome["worst_second_p99_us"] <= 1.5 * outcome["steady_p99_us"]
    assert model("kill", stored="2G", unpaced=True, limit="5s")["p99_us"] > 4 * outcome["p99_us"]


@pytest.mark.parametrize("seed", [1, 8])
def test_modelled_nodes_that_find_their_links_rate_do_nearly_as_well_as_those_that_are_told(seed):
    told, untold = (model("kill", stored="2G", seed=seed, untold=untold) for untold in (False, True))
    assert untold["finished"] and untold["seconds"] <= 1.3 * told["seconds"]
    assert untold["p99_us"] <= 1.5 * told["p99_us"]


@pytest.mark.parametrize("load", [{"rewriting_scans": 1, "limit": "0s"},
                                  {"reading_scans": 0, "untold": True, "limit": "3500ms"}])
def test_neither_scans_nor_the_start_of_a_repair_queue_before_services_at_a_full_hosts_load(load):
    outcome = model("kill", hosts=36, donors=6, stored="2G", link="25Gbit", faults=27000, writing_scans=0, **load)
    assert outcome["steady_p99_us"] <= 100 and outcome["after"]["worst_second_access_p99_us"] <= 70


def test_a_modelled_repair_on_slow_links_has_short_messages_in_front_of_services():
    outcome = model("kill", stored="1G", link="3Gbit", writing_scans=0, reading_scans=0)
    assert outcome["finished"] and outcome["after"]["worst_second_access_p99_us"] <= 100


def test_no_two_modelled_donors_share_much_more_than_the_mean():
    """The mean pair shares six groups. By chance alone, the closest would share over twice as many."""
    closest = [model("kill", seed=seed, hosts=30, donors=16, processes=24, stored="2880M", group_extents=8, faults=0,
                     writing_scans=0, reading_scans=0, limit="0s")["before"]["closest_pair"] for seed in (1, 2, 3)]
    assert sum(closest) / 3 < 1.7, closest


def test_modelled_services_lean_away_from_a_busy_donor_and_do_not_swing_back():
    def excess(warm_up):
        """Of the busiest donor over the mean, in three fleets together."""
        misses = [model("kill", seed=seed, hosts=5, donors=10, processes=16, stored="2G", link="1Gbit", faults=10000,
                        skewed=True, settle="300s", writing_scans=0, reading_scans=0, warm_up=warm_up,
                        limit="0s")["before"]["donor_misses"] for seed in (1, 2, 3)]
        return sum(most / mean - 1 for least, mean, most in misses)

    assert max(excess("12s"), excess("15s")) < 0.6 * excess("0s")


def test_300_modelled_hosts_fill_a_new_donor_and_then_stop():
    outcome = model("join", hosts=300, donors=40, stored="2G", writing_scans=0, reading_scans=0, faults=0)
    assert outcome["finished"] and outcome["single_copy_bytes"] == 0
    assert 0.85 <= outcome["emptiest"] and outcome["fullest"] <= 1.15
    assert outcome["copied_bytes"] <= 1.25 * (2 << 30), "copies went back and forth"


def test_two_modelled_deaths_hit_few_processes_after_many_deaths_and_drains():
    outcome = model("age", hosts=10, donors=40, processes=48, stored="1600M", group_extents=128, uneven=True,
                    changes=12)
    assert outcome["single_copy_bytes"] == 0 and outcome["fullest"] <= 1.15
    assert outcome["hit_percent"] < 0.2 and outcome["largest_hit_percent"] < 1.1


@pytest.mark.parametrize("three_copies, deaths", [(0.6, 1), (1, 2)])
def test_a_modelled_repair_makes_second_copies_before_third_ones(three_copies, deaths):
    outcome = model("kill", hosts=10, donors=12, processes=24, stored="4G", scatter_up_to=12, writing_scans=0,
                    reading_scans=0, faults=100, three_copies=three_copies, deaths=deaths)
    assert outcome["finished"] and outcome["single_copy_bytes"] == 0
    assert 0 < outcome["two_copies_seconds"] - 3 < 0.6 * (outcome["seconds"] - 3)
    assert outcome["seconds"] <= 3 + 1.1 * outcome["copied_bytes"] * 8 / (12 - deaths) / (0.24 * 2e9)


def test_the_modelled_repair_of_one_large_group_keeps_to_the_sizing_rule():
    outcome = model("kill", hosts=1, donors=20, processes=10, stored="2G", writing_scans=0, reading_scans=0)
    assert outcome["finished"] and outcome["last_donor_bytes"] >= 2 << 30
    assert outcome["seconds"] <= 3.3 + (2 << 30) * 8 / (0.7 * 2e9)


def test_a_modelled_repair_that_needs_moves_keeps_to_the_sizing_rule():
    """Whether it does depends on where the groups happen to lie."""
    outcomes = [model("kill", seed=seed, hosts=2, donors=9, racks=3, earlier_deaths=1, stored="8G", link="25Gbit",
                      processes=24, writing_scans=0, reading_scans=0) for seed in range(1, 7)]
    assert any(outcome["copied_bytes"] > 1.1 * outcome["last_donor_bytes"] for outcome in outcomes)
    for outcome in outcomes:
        assert outcome["finished"] and outcome["seconds"] <= 3 + 2 * outcome["last_donor_bytes"] * 8 / (0.3 * 25e9 * 2)


def test_a_fleet_survives_a_donor():
    figures = one_machine.fleet(hosts=12, donors=6, donor_mib=128, idle_seconds=0.1)
    assert figures["accesses"] > 0 and figures["failed"] == figures["wrong_reads"] == 0


def test_metadata_stays_small_on_a_crowded_host():
    figures = one_machine.host(processes=4, space_mib=256, cache_mib=16, scan_mib=64)
    assert figures["committed_gib"] >= 1 and figures["metadata_mib"] < 64


def test_snapshots_are_right_beside_a_service():
    assert stalls.snapshots(writers=2, writer_mib=96, period="300ms", seconds=3)["failed"] == 0


def test_memory_that_was_never_written_has_two_copies_after_a_restart():
    figures = stalls.large_host(processes=2, space_mib=1100, seconds=3)
    assert figures["failed"] == 0 and "two_copies_seconds" in figures


def test_a_service_forks_beside_shells():
    figures = births.shells(neighbours=2, runs=2, seconds=1)
    assert figures["fork"]["count"] > 0 and figures["failed"] == 0
