# A donor that answered now and then was never replaced

**Found** by a model, testing 0.4.0. A donor ran for 20 ms in every 2 s, and half of all memory still lacked two live copies after 630 s.

**Cause.** One answered heartbeat began the 3 s of grace anew, and nothing is copied during the grace.

**Fix.** Spells of silence add up, each to at most 1.5 s, and fade in ten times their length. What exceeds 12 s comes out of the grace.
So a donor that is silent for over a tenth of the time is replaced.

**Cost.** A donor that keeps flapping has its copies moved, where it used to keep them.

**Tests.** `test_a_donor_that_runs_for_a_moment_every_two_seconds_is_replaced` in `tests/faults/repair/test_progress.py`.

**A first try** tolerated nothing. Eight quick restarts then started a repair, which `test_a_flapping_donor_starts_no_repair_of_pages_at_rest` forbids.

**At ten times the size,** with 2.5 GiB written, everything had two copies after 32 s. One run, on four shared cores.
