# `fork` hung if its job was stopped and continued while the daemon was away

**Found by** a model that tested 0.6.0.

**How it showed.** The child stayed stopped, and the parent waited for it, holding other threads' writes.

**Cause.** Linux passes a group's signals on to a child that is being made, but not one that the parent discards, as it does `SIGCONT`. `clone` waits for the daemon, so that moment can be long.

**Fix.** A parent that runs, and twice finds its unborn child stopped, continues it. To block `SIGCONT` would not do, since Linux looks only at the first thread's mask.

**Test.** `test_when_its_job_is_stopped_and_continued_while_the_daemon_is_away`, in `tests/system/test_awkward_forks.py`.
