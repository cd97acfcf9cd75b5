# A neighbouring donor's claim was counted twice

**Found** by a model. With two donors on one tmpfs, up to 1% of allocations were refused although each had room.

**Cause.** A donor adds up its neighbours' locks by asking the kernel for one, and then for the next beyond its end. If that lock had grown
meanwhile, the kernel named the whole of it again.

**Fix.** Locks are tallied by where they start. Pages that a neighbour has written since it last posted its claim still count twice on a
tmpfs, for up to 250 ms, which errs towards refusing.

**Cost.** None.

**Tests.** `AClaimThatGrowsWhileItIsReadCountsOnce` in `src/donor/store/store_test.cpp`.

The ledger and this test went when [grants began to take their memory](granted-memory-is-not-backed.md).
