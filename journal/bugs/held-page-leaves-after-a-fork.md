# After a `fork`, a direct read from NFS delivered nothing

**Found by** a model, which checked what we assumed of `mbind` against the kernel's source.

**How it showed.** A thread waited in a direct read while another forked, and the buffer was then chosen to leave. The read reported success, and the buffer kept its old contents. That happened beside a living child and after
a dead one, on Linux 6.12 and 6.18. The program never wrote to the buffer, so Linux alone would have kept the read.

**Cause.** `UFFDIO_MOVE` refuses a page that a fork has ever shared, so the evictor wrote to it first. With a holder, that write makes a copy, and [the test](../held-pages.md) then found the copy free.
A read-only page was tested in place, but `mbind` passes over a page that a child maps, and reports success.

**Fix.** Such a page is [examined before it is ordered out](../held-pages-after-fork.md). [`mremap`](mremap-after-fork-loses-a-read.md) needs more.

**Tests.** `test_direct_reads_from_nfs_arrive_in_pages_that_a_fork_has_shared` in `tests/programs/behaviour/test_kernels.py`, where 0.6.1 lost both reads on both kernels, and `test_held_pages_after_fork.py` beside it.
