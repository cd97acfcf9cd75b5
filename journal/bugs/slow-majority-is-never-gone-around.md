# A slow rack that has most of the donors is never gone around (open)

**Found by** a model, in 0.6.0.

**How it shows.** Three of five donors share a rack, whose uplink falls to 10 Mbit/s. The other two have room for everything. From 15 to 35 s into that, twelve jobs made about 5,000 writes, and the longest took up to 2.6 s. With only two donors slow, they made 3.1 million.

**Cause,** read from the code and not confirmed. `Trials::judge` acquits a donor if over half of those that are up would otherwise count as slow, whatever room the rest have. `Trials::judge_work` has the same rule for lossy donors.

**Test,** expected to fail: `test_a_rack_that_has_most_of_the_donors_stays_slow` in `tests/faults/network/test_stalls_beside_bad_links.py`.
