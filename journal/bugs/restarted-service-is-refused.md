# A restarted service was refused its predecessor's reservation

**Found by** a test, once in 20 runs at a load of 280. We then staged it on 0.7.0 by stopping the daemon's threads that end runs.

**Cause.** A start that lacked a reservation waited 2 s for ended processes to be cleared away. A starved daemon takes longer. By reading, it did not wait at all if only some other thread still referred to the ended run.
What held the run in the first failure is not known.

**Fix.** A start first lists the runs that have reserved something and whose processes have all ended, and waits until those have closed (`Admission::await_ends`). That goes for room on donors too. The wait of 2 s for other ends follows.

**Cost.** If a thread that is stuck in the kernel keeps such a run, a start that must be refused, or that reserves room, waits a minute first.

**Test.** `tests/faults/hosts/test_slow_ends.py`.
