# A donor's denial of one page counted for another (fixed)

**Found** by the simulator, with seed 500000399 of one build. After a double failure, a page was called lost while two donors held it.

**Cause.** Two sources rightly denied two pages that a copy lacked. The host remembered who had denied, but not what, and left them out of the next sync.
By then the copy had found damage in a third page. A sync with no sources is conclusive, so that page was given up without anybody being asked.

**Fix.** A denial records its pages, and the latest version that it can speak of. It lapses when a sync lacks any other, and the next sync asks that source again.

**Test.** `ADenialHoldsOnlyForThePagesAndVersionsThatWereAskedFor`, in `src/host/fleet/fleet_test.cpp`.
