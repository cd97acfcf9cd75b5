# Status reported a long wait for an idle service

**Found** by a model, testing 0.4.0. With one of two donors dead, services read their memory and then rested. `LONG_WAIT` appeared, and its time kept growing.

**Cause.** A nudge for a page that has just been mapped is taken for a write. While writes had to wait, that guess stayed among the waiting faults.

**Fix.** A guess waits for 1 ms at most. A thread spins for 150 µs, so by then one that needs the page has faulted in earnest.
Dropping guesses at once would have cost a whole spin whenever a frame was a few microseconds late.

**Test.** `tests/faults/reports/test_idle_services.py`.
