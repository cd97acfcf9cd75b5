# Workers that each lock a little were killed instead of refused

**Found by:** A model, testing the clients.

**How it shows.** Under `--limit 32M`, 32 workers each `mlock` 3 MiB. No call is refused, and the host daemon then kills workers, with its message about pinned pages.

**Cause.** `Arena::may_lock` allows 4 MiB to each process, but the overdraft that backs it is the run's.

**Fix.** `mlock` asks the daemon, which counts the run's locks against its [headroom](../headroom.md). What it has granted can always be overdrawn.

**Cost.** The least that can be locked is 4 MiB for each run, and no longer for each process.

**Test.** `test_workers_that_each_lock_a_little_are_refused_or_live` in `tests/programs/behaviour/test_staged.py`.
