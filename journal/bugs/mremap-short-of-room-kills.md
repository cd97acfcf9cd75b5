# An `mremap` with nearly enough room kills the program

**Found by** a model, in 0.6.0.

**How it shows.** A partly filled block is moved over another mapping, just below the run's `--commit-limit`. About one call in fifty ended the process with "a far page was lost while mremap moved it". No page had been lost.

**Cause,** read from the code. `Mover` takes room for the pages in use, but its own reads start read-ahead into further extents. If room for those is refused, `carry_surely` takes that for a lost page.

**Fix.** The move takes room beforehand only for blocks that have room in the source, since the others hold zeros. It learns that by a new call, `lacks_room`, about twice for each block. Pages whose destination has none are checked for zeros and skipped.

`mlock` and `MADV_POPULATE_WRITE` killed too, as the kernel's own write was refused. They now take their room first, or fail with `ENOMEM`. Such a call keeps only its own part of the room that was granted ahead, and has the rest given back before it is refused.

**Test.** `test_an_mremap_with_nearly_enough_room_succeeds_or_fails`, `test_an_mremap_takes_no_room_for_what_was_only_read` and `test_an_mlock_that_lacks_room_fails` in `tests/faults/sharing/test_refused_writes.py`.
