# A host's frees kept donors from rescuing its pages

**Found** by a model, testing [rescue by progress](../rescue-by-progress.md). A deaf host's program freed 4 MiB every 3 s. No page was rescued, and a second donor's loss destroyed another program's pages.

**Cause.** Donors took each new low in the host's count of unsafe extents for progress, and a free lowers that count too.

**Fix.** Heartbeats also count completed repairs. A new low counts only if those have risen since the last one.

**Cost.** Eight bytes in a heartbeat. Donors survey a host whose daemon restarts in the middle of a repair until it has caught up with its predecessor's count.

**Left** (not tried). No pace is asked for, so a host that repairs one extent every 9 s still keeps donors away.

**Test.** `test_frees_do_not_pass_for_repair` in `tests/faults/repair/test_rescue.py`, and `HostProgressTest.FreesAreNoProgress`.
