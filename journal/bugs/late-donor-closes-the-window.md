# One late donor closes the window for all (partly open)

**Found** by a model, before any release had [windows](../own-load.md). One donor of six answered 250 ms late, for a reason that was not the fleet's load. Accesses of five services with 32 threads each waited for 2 to 5 s. Without windows they had waited 0.7 s.

**Cause.** The delay counted as a queue, so each of that donor's replies halved the window, down to three pages for each service. Pages for that donor filled it, and those for prompt donors waited behind them.

**Fix.** A write's late reply leaves the window 45 pages above its least, and lets it grow back to that, if two things hold:

- Another reply has lately been prompt, so the queue is not at the host's link.
- The delay is under four round trips of that donor's heartbeats. Silence takes eight, so such a queue gets nobody blamed.

Considered and not tried: counting only a queue that all donors share would ignore one that we build at the busiest donor. Subtracting the heartbeats' round trip, with no bound on the window, would let our own queue excuse itself without end.

**Left.** A queue that we build slowly at one donor gets the same allowance, for each process. A delay that all donors share still closes the window. Read-ahead has no allowance.

**Test.** `StaysOpenBesideOneLateDonor` in the window's unit tests of that time, in simulated time, with delays from 10 to 500 ms.

**Measured** on an overloaded machine, in three runs at 250 ms. The services made at least 4,000 accesses in 3 s, up from about 600. The longest took 0.3 s in one run. In the other two the host called the donor late, and the longest took 1.6 and 1.8 s. So it did in one run at 450 ms, with 3.8 s.

**Tried, and undone.** Without the second condition, two runs gave 0.2 and 0.4 s. But flows that start together then queued for 76-81 ms in the simulation, which is longer than heartbeats are waited for. On real daemons, healthy donors were called silent in three runs of three.

**Second cause.** The guess was that the heartbeats' round trip lags behind the delay. A trace of every reply showed that it [stops altogether](round-trip-is-never-learnt.md): it stayed at 5.6 ms, and the window at three pages.

| Tried | Longest access, one run each |
|---|---|
| Learning the round trip | 0.3 s at 250 ms. 1.1 s after a step to 450 ms, which takes ten heartbeats to learn |
| That, and one heartbeat of 100 ms excuses the delay | 0.5 and 0.6 s after that step. Undone, since the donor's death was then handled later |
| Any delay from 150 ms gets all 45 pages | 0.9 s at 140 ms. A lower bound would excuse our own queue, which can reach 100-150 ms |
| A page for each 4 ms beyond 80, up to 45 | Kept. 0.2 s at 140 ms |

With the last, a delay that grew to 250, 300 or 450 ms gave 0.13-0.42 s in six runs. 0.6.0 gave 1.2 s at 450 ms, in one. The test is `OpensWithALongDelayAtOneDonorWhateverHeartbeatsSay`.

**Still open.** A step to 450 ms gave 0.9 s, and 1.3 s if only bulk answers were late. `test_many_threads_write_beside_a_donor_that_stays_late` in `tests/faults/network/test_stalls_beside_bad_links.py` makes such a step, and is expected to fail. It failed in four runs of seven, with three at a time on four cores, and passed in one more.

**With [a window for each donor](../donor-windows.md),** the late one narrows only its own. But the test is no better: its longest access took 0.43-1.02 s in six runs, against 0.33-0.86 in five before, on twelve cores of an overloaded machine.
We suspect that an access can still wait for two of that donor's round trips, since nothing is known of the delay until the first has ended. That was not traced.
