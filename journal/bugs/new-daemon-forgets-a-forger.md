# A new host daemon forgot which copies were forged

**Found by** a model.

**How it showed.** After the daemon's restart, copies that it had found forged counted again.

**Cause.** What it had found was only in its memory.

**Fix.** The extent's record has a bit for each suspect copy, and the donor's record has the generation in which it served a forgery. Both lie in room that 0.6.0 leaves alone.

**Cost.** Until such a donor restarts, each new host daemon reads all its copies there back again.

**Tests.** `test_forged_pages_count_neither_as_copies_nor_as_lost_while_the_right_ones_are_away` in `tests/faults/stores/test_forged_pages.py`.
