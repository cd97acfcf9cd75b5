# A nightly job's earlier counts came back

**Found by:** A model, testing the fixes for 0.5.0.

**How it showed.** A job ran again more than ten minutes after its last run. Its counters started from zero, and jumped by all earlier runs' counts when its first process ended: 1,519 written pages became 33,584.

**Cause.** The fix for [short processes](counters-miss-short-processes.md) only hid a name's expired counts, and the next process to end renewed them.

**Fix.** Expired counts are cleared before any are added.

**Test.** `EndedCounts.CountsThatHaveExpiredDoNotComeBack`, with a simulated clock.
