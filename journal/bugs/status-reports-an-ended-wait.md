# Status reports a wait that has just ended (open)

**Found by** a model, in 0.6.0.

**How it shows.** Both donors are paused for 4 s. In 8 of 10 tries, status showed that `LONG_WAIT` when the program was already running again.

**Cause,** read from the code and not confirmed. `WaitWatch::Watched::longest` uses `oldest_access` as the last look left it, up to 500 ms before. It checks its other waits against a fresh count.

**Test,** expected to fail: `test_status_reports_no_wait_once_the_program_runs_again` in `tests/faults/network/test_stalls_beside_bad_links.py`.
