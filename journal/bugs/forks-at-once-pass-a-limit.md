# Forks at the same moment pass a commit limit (open)

**Found by** a model, which tried a limit that the manual stated for `user-commit-limit`. A run's `--commit-limit` has it too.

**How it shows.** Four programs of one user had 50 MiB each, under a limit of 300. When they forked together, all four got a child, and the user had about 410 MiB, in three runs of three. With 0.3 s between the forks, three were refused.
The donors grant that room, so no page is at risk.

**Cause,** read from the code. `Calls::try_fork` checks the limits with the child's extents added, before and after its snapshot, but charges nothing. They count only once the child has a partition, so each fork overlooks the others.

**Not tried.** The parent could be charged for its child from the first check on. That charge would have to pass to the child exactly once, and end on each way in which a `fork` can fail.

**Test.** `test_forks_at_once_keep_within_the_commit_limit` in `tests/system/test_refusals.py`, which is expected to fail.
