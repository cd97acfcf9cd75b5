# A one-shot handler left `SA_SIGINFO` behind

**Found by** a model, testing the fix of [ignored signals](ignored-signal-cuts-writes-short.md), which brought it.

**How it showed.** After a plain handler with `SA_RESETHAND` had run, `sigaction` reported `SIG_DFL` with `SA_SIGINFO`. Code that chains handlers then called a null pointer.

**Cause.** Every stand-in was installed with that flag, so that it could send a signal again with its details. The kernel's reset removes the stand-in and keeps the flags, so nothing showed whose flag it was.

**Fix.** The kernel gets the program's own flags. A stand-in that has no details sends the signal again to its own thread, which the kernel had chosen for it.

**Cost.** If an ignored signal gets a plain handler during a memory call, and comes during that same call, it waits for the call to end. Before, another thread could take it.

**What remains.** By reading: once a one-shot handler has run, its reported mask lacks `SIGSYS`, for the same reason.

**Test.** `OneShotHandler.LeavesTheFlagsThatItWasSetWith`.
