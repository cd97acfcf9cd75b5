# Memory was refused while two empty donors took the place of two dead ones

**Found by:** A model, when an earlier test began to fail in about one run of four. It was at first only marked as expected to fail.

**How it showed.** Two donors that held 244 MiB were killed, and two empty ones of 512 MiB started. A new program's 64 MiB then waited over 3 s, and was refused for lack of room. That happened in 3 of 10 runs.

**Cause.** The allocation came just before the new donors answered, so it found no place. It then waited for word of every donor, and so until the dead ones counted as down, although it could have been granted after 0.1 s.
By then repair had taken the new donors' room. Taking memory at the grant had been suspected, wrongly.

**Fix.** An allocation that waits tries again whenever a donor returns. Only a refusal needs word of them all.

**Left.** A `fork` that has found no room for its clones still waits for all of them.

**Tests.** `AnAllocationThatOneDonorsReturnMakesPossibleWaitsForNoOther`, and `test_a_parent_on_two_full_donors_forks_and_leaves_room_for_repair` in `tests/faults/calls/test_forks.py`, which is unchanged.
