# Discarding blocks that are already empty returns no room

**Found by** a model, in 0.6.0.

**How it shows.** A program discards 128 MiB in pieces of 1 MiB, which rightly returns nothing. It then discards the same memory in calls of 32 MiB, and most or all of it stays committed.

**Cause,** read from the code. `handle_range_call` returns as soon as `Arena::is_plainly_empty` finds no used page, and so never reaches `Commitment::give_back`.

**Fix.** That shortcut is not taken if the range has a whole block that could give its room back. Each such discard costs a call to the daemon.

**Test.** `test_discarding_whole_blocks_returns_their_room_though_they_are_empty` in `tests/faults/sharing/test_room_after_forks.py`.
