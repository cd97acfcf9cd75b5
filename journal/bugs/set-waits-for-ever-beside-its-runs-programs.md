# A `set` waited for ever while its run kept starting programs

**Found by** a model, when a test timed out on a busy machine.

**How it showed.** A `set --reserve` that a stopped neighbour held up should fail after 2 s. In a run whose shell kept starting programs, it never ended. With three cores kept busy, 48 runs of the test had got no further than 10 after 110 s.

**Cause.** The frames that a run has gathered pass between its processes as those come and go. `Ledger::give_back` took each such step for a neighbour's progress, and began the 2 s again. A trace showed 2,472 of them.

**Fix.** Frames count as progress only if the cache has more free frames for them.

**Tests.** `LedgerTest.ReservationIsRefusedThoughItsRunKeepsStartingPrograms`, in simulated time. `test_a_run_starts_programs_while_a_set_waits_and_fails`, in `tests/faults/cache/test_run_terms.py`, shows it only on busy cores.
