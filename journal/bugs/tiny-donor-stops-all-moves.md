# One donor of 4 MiB stops all moves

**Found by** a model, in 0.6.0.

**How it shows.** One donor has the least size that `resize` allows. Another is then told to shrink, and keeps its copies. A new donor gets none.

**Cause.** `excesses_in` calls a donor too full only if the emptiest one has room below the ceiling. A donor of one block is always the emptiest, and its room rounds down to nothing.

**Fix.** It asks whether any donor has that room.

**Cost.** None.

**Test.** `test_copies_move_beside_a_donor_of_the_least_size` in `tests/faults/repair/test_stuck_moves.py`.
