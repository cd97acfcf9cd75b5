# Workers that each lock a little are killed instead of refused (open)

**Found by:** A model, testing the clients.

**How it shows.** Under `--limit 32M`, 32 workers each `mlock` 3 MiB. No call is refused, and the host daemon then kills workers, with its message about pinned pages.

**Cause.** `Arena::may_lock` allows 4 MiB to each process, but the overdraft that backs it is the run's.

**Still open.** The daemon would have to count a run's locks and refuse the excess, which takes away the 4 MiB that the manual promises to each process. Granting them all would take neighbours' frames.

**Test.** `test_workers_that_each_lock_a_little_are_refused_or_live` in `tests/programs/behaviour/test_staged.py`, expected to fail.
