# Status reported a wait that had just ended

**Found by** a model, in 0.6.0.

**How it showed.** Both donors are paused for 4 s. In 8 of 10 tries, status showed `LONG_WAIT`, for "a fault that is served and does not end", when the program was already running again.

**Cause.** `WaitWatch` used its oldest access as the last look had left it, up to 500 ms before. The same words also won whenever one access waited for two things in turn, or for another thread's call. So they did not show a livelock.

**Fix.** Status asks the kernel afresh whether that thread has finished a fault. It names the hold, or whatever the partition now waits for, and blames the fault itself only if there is neither.
A process in a frozen cgroup now counts as stopped.

**A test that was wrong.** With the bulk pool stopped, `test_long_waits.py` failed 11 times in 100 under load. In all 20 failures that were then traced, status was right:

- The program had seemed to scan, so its faults had moved to the stopped pool. The kernel showed an unread report each time.
- In 3 of them it had first run on for up to 4 s on its overdraft, so its wait began late.

The test now counts its five seconds from the last fault that the kernel saw end, and takes the expected cause from the kernel too.

**Tests.** `test_status_reports_no_wait_once_the_program_runs_again` in `tests/faults/network/test_stalls_beside_bad_links.py`, and `test_a_frozen_program_waits_for_nothing` in `tests/faults/reports/test_long_waits.py`, which needs version 1's freezer.
