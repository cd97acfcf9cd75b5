# An `mremap` with nearly enough room kills the program (open)

**Found by** a model, in 0.6.0.

**How it shows.** A partly filled block is moved over another mapping, just below the run's `--commit-limit`. About one call in fifty ended the process with "a far page was lost while mremap moved it". No page had been lost.

**Cause,** read from the code and not confirmed. `Mover` takes room for the pages in use, but its own reads start read-ahead into further extents. If room for those is refused, `carry_surely` takes that for a lost page.

**Test,** expected to fail: `test_an_mremap_with_nearly_enough_room_succeeds_or_fails` in `tests/faults/sharing/test_refused_writes.py`.
