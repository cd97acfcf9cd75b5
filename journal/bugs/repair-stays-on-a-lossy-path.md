# A repair beside a lossy path is sometimes too slow (open)

**Found** by a full run of the tests, just before 0.7.0. Until then this test had to pass.

**How it shows.** The path from a repair's source to its target loses 45% of its packets. The repair [should go around it](one-path-repairs-a-whole-group.md), but 96 MiB are not done within 10 s. At that pace a full group would miss its ten minutes.

| Failures | This release | 4ac6199d |
|---|--:|--:|
| Four at a time, each on eight cores | 0 of 8, and the one above | Not run |
| Sixteen at a time, on 32 cores | 8 of 24 | 8 of 24 |

So it is older than [the allowance for late replies](../calm-on-separate-machines.md#what-fed-the-storm). 0.6.1 was not tried.

**Cause,** which a model traced later. It is in the target, and is no lack of processor time. No fix has been tried.

1. `RateFinder::count_lost` holds a peer's first eight losses against the node's own link, which can cut that to its floor of 100 Mbit/s.
2. Later losses are not counted, so the cut seems to have cured them. Only `kForgetAfter` lifts it, after 10 s. With that at 18 s, the stall lasted 18 s.
3. Meanwhile the pulls are spaced out, and time out before the window fills. `SyncSourceLink::on_settled` counts only time with a full window, so `crawls()` stays false, and `Repair::go_around` is never called.

[A detour into the same rack](detour-stays-in-a-lossy-rack.md) is a second cause, and lasts ten times as long.

**Test.** `test_a_repair_goes_around_a_lossy_path_between_two_donors`, in `tests/faults/repair/test_slow_repairs.py`. Its limits and workload are unchanged.
