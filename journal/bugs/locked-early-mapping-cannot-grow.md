# A small process's locked mapping could not grow within `RLIMIT_MEMLOCK`

**Found by** a model that tested the fixes of 0.6.0, which did not have this bug.

**How it showed.** An ordinary user's program locked 3 MiB and grew them to 6, under a limit of 8. `mremap` gave `EAGAIN`.

**Cause.** The far mapping was made and locked while the early one was still locked, so the kernel counted both.

**Fix.** The early one is unlocked first, and locked again if the call fails. A tester found that this left it unlocked in a process that was already beyond the limit, so such a call now fails first.

**Cost.** On a host with swap, its pages could be swapped out during that call.

**Tests.** `Small.ALockedMappingGrowsWithinTheLimitOnLocks`, and the next.
