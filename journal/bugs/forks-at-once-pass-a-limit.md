# Forks at the same moment passed a commit limit

**Found by** a model, which tried a limit that the manual stated for `user-commit-limit`. A run's `--commit-limit` had it too.

**How it showed.** Four programs of one user had 50 MiB each, under a limit of 300. When they forked together, all four got a child, and the user had about 410 MiB, in three runs of three. With 0.3 s between the forks, three were refused.
The donors granted that room, so no page was at risk.

**Cause.** `Calls::try_fork` checked the limits with the child's extents added, but charged nothing. They counted only once the child had a partition, so each fork overlooked the others.

**Fix.** The parent is charged for its child as it is checked, as an allocation is. The amount is one atomic number (`Advance`). The child takes it over as its own charge, or the parent's snapshot gives it back as it ends, whichever comes first. So it is never counted twice, and no way for a fork to fail needs code of its own.

**Cost.** A fork that waits for repair holds its part of the limit meanwhile.

**What the first fix broke.** It charged first and checked next, as 0.7.0 did for allocations. So a fork that could never fit put the run past its limit for a moment, and a neighbour's allocation was refused: about once in 500 refused forks, as a model found. A refused `mmap` did the same in 0.7.0.
`RunTerms::try_to_commit` now checks and counts under one lock, for both.

**Tests.** `test_forks_at_once_keep_within_the_commit_limit` and `test_a_refusal_gets_no_neighbour_refused` in `tests/system/test_refusals.py`. The simulator requires that no run is charged after its end.
