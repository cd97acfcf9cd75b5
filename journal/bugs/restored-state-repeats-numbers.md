# A restored state gave its numbers again

**Found** by a model, and shown by another. A host's `state-dir` and `identity-dir` are restored from one backup, which passes `--check-config`.

- If the daemon had started more than once since, donors refused it as an earlier one, and its programs waited.
- A parent that had only forked since was taken over, and its next `fork` failed with "donors in two failure domains cannot be reached".

**Cause.** The counts of starts, copies, forks and versions are in the state, so they went back with it. By reading, the new child was given its lost sibling's names for its clones, which donors had just freed and would not make again.
Where they had not, the child would have had the sibling's tickets and versions too. Versions are nonces, and relatives share a key, so the sibling's pages would have passed for its own.
We tried for that wrong answer in 20 runs, and got only forks that did not succeed.

**Fix.** Every daemon moves each count up to the machine's uptime, in a unit that is shorter than the count takes to rise. Programs do not outlive that clock, and no backup sets it back. Versions follow the date instead, so that they also rise from one boot to the next.

**Rejected.** Killing every program whose channel has seen a later daemon, which misses a backup made in use, and ends programs that can be served. Learning the count of starts from donors, which would let an earlier daemon displace a later one.

**Cost.** Donors no longer refuse a state that is several starts old, so they free the pages of [programs that it lacks](program-younger-than-the-state-waits.md), as they did for one that was a single start old.

**Left,** by reading. A daemon that has been starting over four times a second runs ahead of the clock, and a state from before a reboot is ahead of it too. Donors can then refuse a restored one as before, and status shows `HOST_REFUSED`.

**Since then,** the date proved too weak. With the daemon's date held still by a preloaded library, the first test below found 12,740 versions used again. Versions now follow the uptime too, from an origin that the date sets once for each boot, and it finds none.
`ARestoredStateSkipsTheVersionsSinceWhateverTheDate` keeps that.

**Tests.** `test_a_child_gets_no_number_of_one_that_a_restored_state_lacks` and `test_donors_take_a_daemon_whose_state_is_several_starts_old` in `tests/faults/hosts/test_copied_disks.py`.
