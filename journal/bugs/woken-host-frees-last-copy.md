# A host woke and freed the last copy

**Found** by a model, testing 0.4.0. A daemon was paused during a drain, two donors rebooted far apart, and on waking it freed copies that had become the only ones.

**Cause.** The results of syncs waited in its socket, and were judged by a view that was just as old.

**Fix.** A copy is freed only [on fresh word](../fresh-proof.md) of both keepers. Drains, moves, forks' moves and detours all go that way.

**Cost.** Up to two heartbeats for each copy that is given up, at most one a millisecond to each donor. Its room comes back a round trip later.

**Tests.** `test_a_host_wakes_to_old_news_of_a_drain` in `tests/faults/repair/test_freeing_copies.py`, `ACopyIsFreedOnlyOnceBothKeepersHaveAnsweredAnew` in `src/host/fleet/fleet_test.cpp`,
and `AFreeThatWasHeldUpPastItsDeadlineIsVoid` in `src/donor/donor_test.cpp`. The last two stand for a suspended machine. None was really suspended.
