# A new run that pinned half its fair share was killed

**Found by:** a model, testing [the bound on pinners](pinner-outgrows-its-overdraft.md), which caused it.

**How it showed.** Beside a busy neighbour on 256 MiB of cache, a new service wrote 64 MiB of writable and executable memory, and the daemon killed it.

**Cause.** Pages that cannot leave cause no misses, so the controller gave the run only a window. Until that bound, it had lived on overdrafts that were forgiven.

**Fix.** A run that overdraws for such pages claims frames for them, [up to its fair share](pinning-scan-takes-a-fair-share.md), beside the controller's quotas, for ten seconds after each draw. Stalled write-backs give no such claim.

**Cost.** A pinner can take a neighbour down to that neighbour's fair share.

**Test.** `test_a_new_run_may_pin_most_of_its_fair_share_beside_a_busy_neighbour`, in `tests/faults/cache/test_fence.py`.
