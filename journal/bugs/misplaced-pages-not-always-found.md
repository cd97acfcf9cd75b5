# Misplaced pages seemed to go unreported

**Found by:** the test of [misplaced pages](misplaced-pages-count-as-a-copy.md), which a model wrote. It failed in one full run of two.

**How it showed.** After one copy's pages were written over another's, the donor's count of damaged pages did not come to 1,024.

**Cause.** The test. It took the first eight bodies for those of its eight copies. Two of a donor's threads can race to give a copy a body, and the loser's goes back unused.
The test then wrote over that one, and the donor rightly found nothing. This showed in 2 runs of 370 on four cores, and in none of 40 on two, where a donor has one bulk thread.
In the run that was recorded in full, the copies had bodies 0 to 6 and 8, and the test chose 7.

**Fix.** The test takes the bodies from the copies' records. It still asks for exactly 1,024.

**Test.** `test_pages_in_another_copys_place_do_not_count` in `tests/faults/stores/test_damage_in_use.py`.
