# An upgraded store had no way back

**Found** by a model, testing the fixes for 0.5.0. Donors were upgraded while a program of 0.4.0 still ran. They could not serve it, and 0.4.0
then refused their stores, so no release could.

**Cause.** The first start stamped format 2 on the store, and the scrub salted its pages.

**Fix.** A store of format 1 keeps that format, with no salt, while it has a copy whose owner names no home. The next start without one takes it over.
Salting only the upgraded hosts' pages was rejected: going back would make the earlier scrub drop them. Refusing to start was rejected, since a
host that crashed before the upgrade leaves such copies, and only a running donor can free them.

**Cost.** Until that start, the store does not notice a page in another body's place. Its rescues count as listed after each start.

**Tests.** `StaysAsItsReleaseWroteIt` and `KeepsItsFormatUntilItsReleasesCopiesAreGone` in `src/donor/store/earlier_stores_test.cpp`. They check the
bytes that an earlier release needs. The way back was also run by hand, with the real 0.4.0.
