# A slow rack that had most of the donors was never gone around

**Found by** a model, in 0.6.0.

**How it showed.** Three of five donors share a rack, whose uplink falls to 10 Mbit/s. The other two have room for everything. From 15 to 35 s into that, twelve jobs made about 5,000 writes, and the longest took up to 2.6 s. With only two donors slow, they made 3.1 million.

**Cause.** `Trials::judge` acquitted a donor if over half of those that were up would otherwise count as slow, whatever room the rest had. `Trials::judge_work` had the same rule for lossy donors. A witness from the same rack also cleared a donor.

**Fix.** Both ask `Trials::can_do_without`, which blames a majority if the rest have room in two domains. Witnesses come from another domain.

**Tests.** `test_a_rack_that_has_most_of_the_donors_stays_slow` in `tests/faults/network/test_stalls_beside_bad_links.py`. `MostDonorsAreCalledSlowIfTheRestHaveRoomInTwoDomains` and `AnAllocationGetsPastMostDonorsLosingGrants` in `src/host/fleet/fleet_test.cpp`.
