# A job with only a run's environment was paged without the filter

**Found by** a model, testing 0.4.0. A script in a run handed its environment to something outside, as to a scheduler. The job that this started had a far heap,
but its inline `madvise` went unseen, and discarded pages came back with their old contents.

**Cause.** Only the launcher installed the filter, and the preload took it on trust.

**Fix.** Each filter answers one call that does nothing, a `madvise` of no bytes at an impossible address, with an error of its own. The preload asks at its start.
If there is no filter it does what the launcher does: it refuses an open ring, and installs one. We chose `madvise` because other filters allow it, and ours
reads its arguments anyway. A count of filters would not say whose they are.

**Cost.** Three system calls at each start. Such a job gets `no_new_privs`, like any run. A run that 0.4.0 began has a filter that does not answer, so programs that
it starts after the upgrade add a second.

**Tests.** `tests/system/test_filters.py`. The scheduler is imitated by `env -0`.
