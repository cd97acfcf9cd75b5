# Drained donors took the only copies of new writes

**Found by** a model, testing the fix for [a death during a drain](draining-donor-takes-no-repair.md). No release had it.

**How it showed.** `drain` said of two donors that they were empty and might be stopped. The others then restarted, and writes went to the two. They were switched off, and those pages were lost.

**Cause.** A draining donor took a copy that had no other place, even after its drain had ended.

**Fix.** A draining store that is empty grants nothing. It decides that under the lock of its catalog, so once `drain` has seen it empty it stays so, also across restarts.

**Cost.** Pages keep one copy beside a drained donor, until the drain is cancelled.

**Test.** `ADonorThatADrainHasEmptiedTakesNothingMore` in `src/donor/rescue_test.cpp`.
