# A repair beside a lossy path is sometimes too slow (open)

**Found** by a full run of the tests, just before 0.7.0. Until then this test had to pass.

**How it shows.** The path from a repair's source to its target loses 45% of its packets. The repair [should go around it](one-path-repairs-a-whole-group.md), but 96 MiB are not done within 10 s. At that pace a full group would miss its ten minutes.

| Failures | This release | 4ac6199d |
|---|--:|--:|
| Four at a time, each on eight cores | 0 of 8, and the one above | Not run |
| Sixteen at a time, on 32 cores | 8 of 24 | 8 of 24 |

So it is older than [the allowance for late replies](../calm-on-separate-machines.md#what-fed-the-storm). 0.6.1 was not tried.

**Cause.** It was not traced, and no fix was tried. We do not know whether the repair stays on that path, or only lacks processor time. Begin with `crawls()` in `src/donor/sync_source.h`, and `Repair::go_around`.

**Test.** `test_a_repair_goes_around_a_lossy_path_between_two_donors`, in `tests/faults/repair/test_slow_repairs.py`. Its limits and workload are unchanged.
