# Scattered pages that the kernel holds keep their neighbours, and slow the program (open)

**Found by** a model, in the fix that [tests every changed page](unknown-holder-loses-its-pages.md) before it leaves.

**How it shows.** A program with a limit of 16 MiB left 12 MiB of changed pages in pipes, one page in eight, and went on writing other memory. It took 0.5 s on 0.6.0, and now had not ended after 30 s, on a busy machine. No data is wrong.

**Cause.** The test says only whether any page of a range is held, and takes about a millisecond. `PageRemover::return_held` halves the range down to eight pages, and keeps all eight. The daemon offers them again every 100 ms.

**Why the fix stays.** Without it, reads by unknown drivers are lost. Halving down to single pages would keep no neighbours, but takes about three times as many tests. Longer waits between offers would let brief pins add up against the headroom. Neither was tried.

**Test,** expected to fail: `test_scattered_in_a_pipe_they_keep_no_others` in `tests/programs/behaviour/test_held_pages.py`. It counts pages, and times nothing.
