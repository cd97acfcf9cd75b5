# Under the manual's unit, a refused write killed by `SIGSYS` (open for a lost message)

**Found by** a model that tested 0.6.0. The program's handler never ran, and nothing was printed. The daemon's kill for too many pinned pages ended in the same way.

**Cause.** The evictor has its own descriptors, and borrowed standard error with `pidfd_getfd`. systemd's `@system-service` kills for that call.

**Fix.** Where a foreign filter is present, or `/proc` cannot tell, the evictor leaves the message for the thread that gets the signal. If the process is about to end anyway, the evictor sets a handler for that.
Adding the call to the manual would have left existing units as they were, and a trial at the start would have killed them at once.

**Cost.** Under a foreign filter, a thread that cannot take the signal prints nothing. That is so if it blocks `SIGBUS`, or is inside a system call. The host's log still has the reason.

**Tests.** Those of the manual's unit in `tests/programs/behaviour/test_failed_accesses.py`. The one in which every thread blocks `SIGBUS` is expected to fail. Under a filter that allows `pidfd_getfd`, 0.6.0 printed that reason.
