# Scattered pages that the kernel held kept their neighbours, and slowed the program

**Found by** a model, in the fix that [tests every changed page](unknown-holder-loses-its-pages.md) before it leaves.

**How it showed.** A program with a limit of 16 MiB left 12 MiB of changed pages in pipes, one page in eight, and went on writing other memory. It took 0.5 s on 0.6.0, and now had not ended after 30 s, on a busy machine. No data was wrong.

**Cause.** The test says only whether any page of a range is held, and takes about a millisecond. The evictor halved the range down to eight pages, and kept all eight. The daemon offered them again every 100 ms, at a test for every four.

**Fix.** `for_each_held` goes down to single pages. It first tries the distance between the last two, so evenly spaced ones take two tests each.
Held pages tend to be offered again together, so after a row of them it keeps an eighth as many untested. A page still leaves only once a test has cleared it.

| Instead | Why not |
|---|---|
| Halve down to single pages | Two tests for each page of a row, at every offer |
| Wait longer between offers | Brief pins would add up against the headroom |
| A test that answers for each page | [One is unsafe, and the other slow](../lent-priority.md#tests-that-need-no-such-lock) |

**Cost.** That program now takes 5.3-6.1 s, in six runs at a load of 120-230 on 32 cores. With the held pages in one row it takes 7.1-8.6 s there, against 7.6 before this fix and 1.7 on 0.6.0, in one run each.
Pages that are held densely and at random can take more than a test each when they are first offered.

**Tests.** `test_scattered_in_a_pipe_they_keep_no_others` in `tests/programs/behaviour/test_held_pages.py`, and the unit tests `HeldPages.*`.
The first used to count a scan's first pages, and failed 3 runs of 40 with the fix. The cache keeps some of those even when none is held: up to 32 were seen. It now counts in mid-scan.
