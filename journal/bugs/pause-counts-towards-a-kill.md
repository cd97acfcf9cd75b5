# The daemon's own pause counted towards a kill

**Found** by a model that read 0.4.0. A process whose pinned pages fill its quota gets two seconds to unpin some. After a pause of the daemon it got none.

**Cause.** The time ran by the wall clock, from when a fault first waited for any reason.

**Fix.** It runs only while the daemon does, and from when the pins and the spent overdraft were first found to be the reason. It costs nothing.

**Test.** `LockedPages.AreFatalOnlyAfterTwoSecondsInWhichTheDaemonRan`, with a simulated clock. We did not show the bug on real processes.
