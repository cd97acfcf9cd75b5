# A cold start on slow links leaves single copies (partly open)

**Found** [earlier](../overload.md#what-is-left), and shown again by a model that tested 0.4.0. Hosts with no `link` setting begin to write over links of 120 Mbit/s with queues of 100 ms. No node fails, but some pages have one complete copy for a moment.

**Cause.** The rate starts at 25 Gbit/s, so the queues fill. Heartbeats then take over 60 ms, sound donors are called silent, and writes go around them.

**Tried:** a first rate of 100 Mbit/s. Each row is four fleets, of 2 to 12 hosts and four donors, run once.

| | Donors called silent | Longest write |
|---|--:|--:|
| Before [one repeat went first](one-bad-flow-hangs-writes.md) | 70 times | 0.51 s |
| Today | 54 times | 0.42 s |
| Starting at 100 Mbit/s | Once | 0.14 s |

That nearly cures it, but was not kept. The rate rises only under load, so every node on a fast link would begin its first scan or repair at a 250th of its speed, and neither that cost nor the other tests were run.
Counting the pages that donors pulled showed nothing: they pulled more with fewer silences, probably to rebalance.

Giving heartbeats [a queue of their own in the donor](../donor-threads.md) did not cure it, since the queue that delays them is the link's.

**Not only at a cold start.** A model found that 0.6.0 does the same whenever jobs on several hosts start together after a few seconds of rest. By its reading, their first writes go out before any credit or delay has come back.

**Fix.** Each process could send hundreds of pages before any answer. Its [window](../own-load.md) now starts small, and follows the queues that its replies have met.

**Tests.** `src/host/link/donor_window_test.cpp`, `test_a_cold_start_on_slow_links_leaves_no_copy_out` in `tests/faults/network/test_unknown_link_rates.py`, and `test_jobs_start_together_over_slow_links_after_a_rest` in `tests/faults/network/test_stalls_beside_bad_links.py`.

**Still open.** With eight hosts and three donors on four cores of a busy machine, donors were called silent in two runs of five, or two of 46 waves. Up to 4 MiB then lacked a copy.
The queue at a donor often passes 60 ms, and can reach 150, even with all windows at their least. Their pages explain only about 20 ms. In a trace about two thirds of the replies freed no page, so the rest is probably repeats of writes that timed out in that queue.
Timeouts that follow the measured queue were not tried, since timeouts also bring on the heartbeats that teach a host patience.

Timeouts [now follow it](../donor-windows.md). On twenty cores with a load of 200-500, a donor was then called silent in two runs of the second test in twenty, once each. Those were not traced, and the old code was not run under the same load.
