# A host never learnt the round trip of a donor that stays late

**Found** by a model that traced [the late donor's stalls](late-donor-closes-the-window.md). 0.6.0 has the same code.

**How it shows.** A donor answers 250 ms late while programs write, and the host gives its round trip as 5.6 ms for as long as that lasts. Each write to that donor times out, and is sent several times. Now and then the donor is called silent for a few milliseconds.

**Cause.** `Pulse` times a heartbeat only if it left after the last answer came, so that those that queued in a pause make one sample. Beside a late donor several are under way at once. Each left before the last answer, so none is timed. The allowance for late answers is not renewed either, and ends after 10 s.

**Tried, and undone.** Timing each heartbeat that left after the last *timed* answer cured it: the round trip followed the delay, and the timeouts ended. But a host then asks that donor seldom, and waits eight round trips for silence.
In simulated time, a donor with a queue of 300 ms that died was gone around after 500-982 ms, against 413-438 ms (40 moments of death each).
`ADonorWithALongRoundTripIsNotWaitedForLongerWhenItDies` failed. It passed only because the round trip stays at 4 ms.

**Fix.** That same change. Since [a long round trip counts for less](../staying-calm.md#the-limits) before silence, that test passes with it. Writes now also [time out by their own delay](../donor-windows.md).

**Tests.** `ALongRoundTripIsLearntThoughSeveralHeartbeatsAreAlwaysUnderWay` in `src/host/fleet/pulse_test.cpp`, and `test_a_host_learns_the_round_trip_of_a_donor_that_stays_late` in `tests/faults/network/test_stalls_beside_bad_links.py`.
