# A donor that answered now and then was never replaced

**Found** by a model, testing 0.4.0. A donor ran for 20 ms in every 2 s, and half of all memory still lacked two live copies after 630 s.

**Cause.** One answered heartbeat began the 3 s of grace anew, and nothing is copied during the grace.

**Fix.** Spells of silence add up, each to at most half of the grace, and fade in ten times their length. So a donor that is silent for over a tenth of the time is replaced.

**Cost.** A donor that fails again within 15 s of an outage is repaired up to 1.5 s sooner, perhaps needlessly.

**Tests.** `test_a_donor_that_runs_for_a_moment_every_two_seconds_is_replaced` in `tests/faults/test_repair_progress.py`.
