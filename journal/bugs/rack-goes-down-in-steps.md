# Dead copies kept an extent from getting a live one

**Found** by a model, testing 0.4.0. The donors of a rack died half a second apart under writes. Some extents stayed single, and writes blocked for good.

**Cause.** Each replacement went to the same rack and died unfilled. Three of those and the complete copy took all four slots, and none could be freed, since each might be a page's second.

**Fix.** The least useful copy leaves its slot and [becomes a spare](../fresh-proof.md). It is still a source, and is freed only when two others are complete.

**Cost.** None.

**Tests.** `test_a_rack_goes_down_one_donor_after_another` in `tests/faults/repair/test_freeing_copies.py`.
