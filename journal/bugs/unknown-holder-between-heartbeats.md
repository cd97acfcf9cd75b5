# A donor that was out of touch vouched for a list that lacked the last holder

**Found** by a model, on the real daemons. One donor is paused or cut off, and another loses power. While the host is paused, a new donor rescues its pages and is stopped, and the last holder that the host knows reboots.
The first donor and the host go on. About 3,000 of 4,096 pages then raised `SIGBUS`, although the new donor's store had them. If the host was already taken for stalled, its pause needed only 1 to 2 s. 0.7.0 has the bug.
The donors were on loopback, a pause was `SIGSTOP`, and a loss of power was a kill and the removal of the store.

**Cause.** Any donor that had not restarted passed for a [witness](wrong-dates-hide-a-holder.md), though it had heard nothing while the last holder came and went.

**Test.** `tests/faults/repair/test_witnesses.py`.
