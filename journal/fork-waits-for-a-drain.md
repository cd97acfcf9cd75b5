# A fork waits for a drain (open)

**Found** by a model, testing 0.4.0. A program forks just after `farfence drain`, with no donor failing. The `fork` takes 5-7 s for 128 MiB on simulated links of 100 Mbit/s, and longer for a larger program.

**Cause,** by reading. A clone lies on its original's donor, and a draining donor grants nothing. So all of the program's copies first move off that donor.

**Not fixed.** No fix was tried. A draining donor could grant clones, which would move afterwards.

**Test.** `test_a_fork_does_not_wait_for_a_drain` in `tests/faults/test_slow_forks.py` is expected to fail. Without the drain, it passes.
