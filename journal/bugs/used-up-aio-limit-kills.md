# A user who took all AIO requests got sandboxed services killed

**Found by** a model that tested 0.6.0. The reason that was given blamed pinned pages.

**Cause.** Under a foreign filter, no page may leave before [an AIO request holds the userfaultfd](../memory-tie.md). It was made at the first eviction, and any user can use up `fs.aio-max-nr` before that.

**Fix.** It is made as the process attaches, which otherwise fails with that cause. A child of `fork` tries too. If it gets none, and no page has left its parent, it lives and tries again later, since most children only call `exec`.

**Cost.** Under a foreign filter, or without io_uring, every paged process's end or `exec` waits about 75 ms for the kernel. Only those that had evicted a page did before.

**Tests.** `tests/programs/behaviour/test_later_needs.py`. The used-up limit is imitated by a filter.
