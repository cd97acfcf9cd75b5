# A stuck log held up failover for a second

**Found** by a model, testing 0.4.0. The host daemon's log was a full pipe when a donor died, and an access waited over a second.

**Cause.** Every caller waited up to a second for its line, so that a kill would follow its reason. "Donor is silent" is logged under the fleet's lock.

**Fix.** Logging never waits. A kill and an exit call `await_log` first.

**Cost.** A crash can lose the last lines. The wait before a kill still holds one worker, and the lock of the process that is to be killed, once for each spell of a stuck log.
A donor still writes its own log, so with a stuck one it falls silent at its next line.

**Test.** `test_writes_go_around_a_dead_donor_while_the_log_is_stuck` in `tests/faults/test_stalls.py`.
