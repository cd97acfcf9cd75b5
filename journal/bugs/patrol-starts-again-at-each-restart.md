# Restarts of the host daemon kept copies from being read back

**Found by** a model, reading [the patrol for forgeries](unread-forgery-counts-as-a-copy.md).

**How it would show.** The patrol began again at a process's first extent with each daemon. On a host that restarts daily, a third of every heap was never read back, so a forgery there counted as a copy for good.

**Fix.** The patrol's place and time are in the process's record, in bytes that were spare.

**Test.** `Patrol.ComesToEveryExtentInADayAndAHalfThoughTheDaemonRestartsEachHour`, in simulated time.
