# A host never learns the round trip of a donor that stays late (open)

**Found** by a model that traced [the late donor's stalls](late-donor-closes-the-window.md). 0.6.0 has the same code.

**How it shows.** A donor answers 250 ms late while programs write, and the host gives its round trip as 5.6 ms for as long as that lasts. Each write to that donor times out, and is sent several times. Now and then the donor is called silent for a few milliseconds.

**Cause.** `Pulse` times a heartbeat only if it left after the last answer came, so that those that queued in a pause make one sample. Beside a late donor several are under way at once. Each left before the last answer, so none is timed. The allowance for late answers is not renewed either, and ends after 10 s.

**Tried, and undone.** Timing each heartbeat that left after the last *timed* answer cured it: the round trip followed the delay, and the timeouts ended. But a host then asks that donor seldom, and waits eight round trips for silence.
In simulated time, a donor with a queue of 300 ms that died was gone around after 500-982 ms, against 413-438 ms (40 moments of death each).
`ADonorWithALongRoundTripIsNotWaitedForLongerWhenItDies` failed. It passes today only because the round trip stays at 4 ms.

**Left to try.** That change, with a heartbeat to such a donor at least every 80 ms, and `Pulse::waited` counted from the oldest one under way. The rest between trials would have to shrink too.

**Test.** `test_a_host_learns_the_round_trip_of_a_donor_that_stays_late` in `tests/faults/network/test_stalls_beside_bad_links.py` is expected to fail.
