# A fork waited for a drain

**Found** by a model, testing 0.4.0. A program forks just after `farfence drain`, with no donor failing. The `fork` took 5-7 s for 128 MiB on simulated links of 100 Mbit/s, and longer for a larger program.

**Cause.** A clone lies on its original's donor, and a draining donor granted nothing. So all of the program's copies first moved off that donor.

**Fix.** A draining donor grants clones, and the child moves them off as it would any copy. A donor that has become empty stays so, since it has nothing left to clone.

**Cost.** A drain has the children's copies to move too. A parent that is stopped inside `fork` holds up a drain for 5 s, not 1 s, before the fork is called off: a large fork that began during the drain must have time to finish.

**Test.** `test_a_fork_does_not_wait_for_a_drain` in `tests/faults/calls/test_slow_forks.py`.
