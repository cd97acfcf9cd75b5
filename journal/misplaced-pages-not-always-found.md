# Misplaced pages were not always reported (open)

**Found by:** the test of [misplaced pages](misplaced-pages-count-as-a-copy.md), which a model wrote. It failed in one full run of two.

**How it shows.** After one copy's pages were written over another's, the donor's count of damaged pages did not come to exactly 1,024 within 30 s.

**Cause.** Not traced. The count was not recorded, so it is not known whether the pages went unnoticed, or the test's exact count is wrong.

**Test,** marked as failing now and then in that way only: `test_pages_in_another_copys_place_do_not_count`.
