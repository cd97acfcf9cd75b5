# A stuck log held up failover for a second

**Found** by a model, testing 0.4.0. The host daemon's log was a full pipe when a donor died, and an access waited over a second.

**Cause.** Every caller waited up to a second for its line, so that a kill would follow its reason. "Donor is silent" is logged under the fleet's lock.

**Fix.** Logging never waits. A kill and an exit call `await_log` first.

**Cost.** A crash can lose the last lines. The wait before a kill still holds one worker, and the lock of the process that is to be killed, once for each spell of a stuck log.

**The same mistake elsewhere.** A donor wrote its own log, so with a stuck one it did no repair after its first line. It now uses the same writer.
A daemon's process still [did not end](stuck-log-keeps-a-daemon-alive.md) until its log moved. Detaching the writer did not change that.

**Tests.** `test_writes_go_around_a_dead_donor_while_the_log_is_stuck` and `test_a_donor_serves_while_its_log_is_stuck` in `tests/faults/hosts/test_unrelated_stalls.py`.
