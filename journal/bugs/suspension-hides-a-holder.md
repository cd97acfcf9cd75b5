# A suspended host did not wait for an unknown holder

**Found** by a model, by reading, and shown by another. A host's machine sleeps through [the steps that hide a last holder](unknown-last-holder-is-not-waited-for.md), and an access raises `SIGBUS`. The sleep was simulated by a time namespace, in which the next daemon's monotonic clock is set back.

**Cause.** The time out of touch was measured by the monotonic clock, which stops while a machine is suspended.

**Fix.** That one measure adds the difference between `CLOCK_BOOTTIME` and the monotonic clock.

**Cost.** Two readings of the clock for each tick of the fleet, and each answer to a heartbeat.

**Test.** `test_a_last_holder_that_nobody_remembers_is_waited_for`, by a host that was suspended, in `tests/faults/repair/test_rescue_with_few_seeds.py`.
