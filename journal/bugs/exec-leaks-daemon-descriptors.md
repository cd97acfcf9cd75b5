# Each `exec` left a descriptor in the host daemon

**Found by:** A model, testing 0.4.0.

**How it showed.** A script that looped by `exec` used up the daemon's descriptors.

**Cause.** Every attach opened another pidfd to hold the run.

**Fix.** A run has a set of holders, by the pidfd's inode.

**Test.** `test_execs_and_ended_runs_leave_nothing_in_the_daemon`, in `tests/faults/cache/test_run_terms.py`.
