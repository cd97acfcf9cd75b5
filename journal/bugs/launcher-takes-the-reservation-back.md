# A launcher takes back the reservation that it has yielded

**Found by** a model, reading 0.6.0. It was shown only in the cache's simulator.

**How it showed.** A launcher yielded to its service. A helper ended before the service had grown enough to own the reservation, and the launcher owned it again, for good.

**Cause.** `Ledger::leave` let everybody own a vacant reservation whenever any process ended.

**Fix.** It does so only if the owner has ended, or nobody is left who may own it.

**Test.** `LauncherThatHasYieldedDoesNotOwnAgainWhenAHelperEnds`, in `tests/cache_sim/ledger_test.cpp`.
