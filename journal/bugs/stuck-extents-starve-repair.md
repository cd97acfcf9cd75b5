# Extents that could not be repaired starved the rest

**Found** by a model, testing 0.4.0. With one donor dead and another paused, half of a program of 100 GiB was still single after ten minutes, where only a sixth was out of reach.

**Cause.** Failed extents were queued again every 200 ms, and jobs always took the lowest.

**Fix.** Jobs go round the queue. When the host's 16 jobs are all taken, a process whose sync has failed starts none for 20 ms, so that its neighbours get some.

A move that began on a queued extent could also be counted twice against those 16, for good. It now leaves the queue. `AMoveOfAnExtentThatIsQueuedForRepairCountsOnce` loses two of them without that. The starving of neighbours was read from the code, and has no test.

**At ten times the size,** with ten programs of 100 GiB and one page written in each extent, all that was within reach had two copies after about 110 s, at a pace that did not fall. One run, on four shared cores.

**Cost.** None measured.

**Tests.** `test_extents_that_no_donor_can_fill_do_not_hold_up_the_rest` in `tests/faults/repair/test_progress.py`.
