# A fork with nowhere to copy never failed

**Found by:** A model, testing the fixes for 0.5.0. No release had it.

**How it showed.** One of two donors was dead, and eight threads kept being refused memory. A `fork` did not return within 40 s, where it should fail after 4.

**Cause.** [A fork's looks at the repair](fork-holds-up-allocations.md) queued behind those refusals. The daemon took a gap of a second between looks for a new fork, and began its wait again.

**Fix.** The process says which look is a fork's first. A second model showed that this was not enough: with a new fork every 3 s, each first look began the wait again, and none returned. So forks that overlap now share one wait, and its verdict.

**Test.** `test_a_fork_with_nowhere_to_copy_fails_beside_threads_that`, in `tests/faults/calls/test_slow_forks.py`.
