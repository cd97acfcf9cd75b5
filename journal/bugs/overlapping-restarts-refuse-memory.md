# Restarts that overlapped refused memory

**Found** by a model, when `test_donors_restart_at_random_moments` refused allocations on crowded cores. Donors had just begun to take memory at the grant, which was suspected.

**Cause.** An allocation's 4 s of patience began at its first refusal. If donors went and came in turn, it was refused for want of one that had been silent for half a second.

**Fix.** The patience starts again whenever a donor that was up falls silent. The whole wait stays under 40 s.
A restarted donor also keeps the memory that it had ready. It used to give that up, and take it again once its store was mapped. That part has no test.

**Cost.** A refusal can come later while donors keep failing.

| Eight copies of that test at once on four cores | Refused in |
|---|--:|
| Before | 3 of 8 |
| Before, with donors that take no memory at the grant | 3 of 8 |
| With the fix, and the donor's precedence raised earlier in its start | 1 of 8 |
| The same, with a higher precedence for the thread that takes memory | 2 of 8 |

Neither change of precedence was kept.

**Left.** In the three logs of the last two rows, two or three of the four donors really were away for over 3 s, so the refusal was right.
The test starts donors in its own session, where the 11 ms of work before a daemon can raise its precedence competes at nice 0 with threads at -20, and took up to 4 s. Under systemd each has its own cgroup.

**Test.** `RestartsThatOverlapRefuseNoAllocation` in `src/host/fleet/fleet_test.cpp`.
