# Discarding blocks that are already empty returns no room (open)

**Found by** a model, in 0.6.0.

**How it shows.** A program discards 128 MiB in pieces of 1 MiB, which rightly returns nothing. It then discards the same memory in calls of 32 MiB, and most or all of it stays committed.

**Cause,** read from the code and not confirmed. `handle_range_call` returns as soon as `Arena::is_plainly_empty` finds no used page, and so never reaches `Commitment::give_back`.

**Test,** expected to fail: `test_discarding_whole_blocks_returns_their_room_though_they_are_empty` in `tests/faults/sharing/test_room_after_forks.py`.
