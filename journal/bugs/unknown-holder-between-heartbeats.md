# A donor that was out of touch vouched for a list that lacked the last holder

**Found** by a model, on the real daemons. One donor is paused or cut off, and another loses power. While the host is paused, a new donor rescues its pages and is stopped, and the last holder that the host knows reboots.
The first donor and the host go on. About 3,000 of 4,096 pages then raised `SIGBUS`, although the new donor's store had them. If the host was already taken for stalled, its pause needed only 1 to 2 s. 0.7.0 has the bug.
The donors were on loopback, a pause was `SIGSTOP`, and a loss of power was a kill and the removal of the store.

**Cause.** Any donor that had not restarted passed for a [witness](wrong-dates-hide-a-holder.md), though it had heard nothing while the last holder came and went.

**Fix,** in part. Two rules now take a witness's standing away. It regains it as a donor that has restarted does, from another witness's list.

- A donor that has heard no heartbeat, and no answer to one, for 3 s counts its `uptime` on the wire from the end of that break. Hosts take that for a new start. That covers a pause and a cut, whether or not the host is there. The wire keeps its form, and hosts of 0.7.0 gain the rule with their donors.
- A host demotes a donor that is down while it hears another witness. That covers a rack that is cut off, whose donors still hear each other, and donors of earlier releases.

**Cost.** If pages are lost while no witness is left, accesses wait for `farfence forget --force unknown-donors`. That now also follows a pause or a cut of all donors for 3 s, until every extent has had two copies for 10 s.
A lone survivor can lose its standing too: if no host runs, or if it has no copies, and so hears its host only every 6 s. Each heartbeat takes one more lock.

**What is left.** The witness hears somebody all along, but not the last holder, and the host does not see it down. The test shows that with two donors that are cut off together while the host is paused. The loss also showed when the host was paused after they fell silent, but within the 3 s before they count as down.
By reading, it also happens if the host is cut off with the witness, if only the way between the witness and the last holder is cut, or if the last holder comes, fills and goes within a break of under 3 s.
A donor that is paused with its clock, or is of an earlier release, reports no break, so only the second rule covers it.

**Rejected,** on paper. Letting a witness vouch only for donors that it never lost touch with. It cannot tell a donor that is dead from one that is cut off, so any two donors that took 3 s to reboot would make lost pages wait for an operator.

**Test.** `tests/faults/repair/test_witnesses.py`. Three of its four cases pass, and the fourth is an expected failure.
