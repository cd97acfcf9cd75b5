# A user who took all AIO requests got sandboxed services killed (open for some children)

**Found by** a model that tested 0.6.0. The reason that was given blamed pinned pages.

**Cause.** Under a foreign filter, no page may leave before [an AIO request holds the userfaultfd](../memory-tie.md). It was made at the first eviction, and any user can use up `fs.aio-max-nr` before that.

**Fix.** Its room is taken as the process attaches, which otherwise fails with that cause.

**What we got wrong.** At first the request itself was made then. That raced with the daemon's `UFFDIO_API`, before which a poll of a userfaultfd ends at once. Nothing then held the file, and a process that died while the daemon was away could write zeros. `test_unserved.py` caught it.

**Cost.** Under a foreign filter, or without io_uring, the end or `exec` of every process that attaches waits tens of milliseconds for the kernel. Only those that had evicted a page did before.

A child that is forked before any page has left its parent takes its room within about a second. So a server's workers are safe from a later shortage, and a child that only calls `exec` pays nothing.

**Not fixed** if the limit is used up by then. We tried taking the room in `fork`, and a `fork`, exit and wait went from 2.3 ms to 17-29 ms. Most such children only call `exec`, and would still be killed if the limit were used up before the `fork`.

**Tests.** `tests/programs/behaviour/test_later_needs.py`. The used-up limit is imitated by a filter. `test_so_has_its_child` is expected to fail.
