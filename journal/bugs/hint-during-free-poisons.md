# A hint during a free poisoned the next allocation

**Found** by a model that tested 0.4.0. New memory raised `SIGBUS` at its first read.

**Cause.** Freeing gave up the extents first, and took access away afterwards. A fault in between was on memory that nobody had committed, and got a poison mark that nothing removed.

**Fix.** The range is [held](../holds.md) from before its discard until it is inaccessible. And memory that is about to be backed is discarded first if the daemon has marked any of it as used, which covers a fault that was already being served.

**Cost.** None that we could measure.

**Test.** `test_hints[AtABlockThatIsBeingFreedLeaveNoPoison]` in `tests/programs/behaviour`.
