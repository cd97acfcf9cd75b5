# A child of `fork` waited seconds for its first frame

**Found by:** A model, testing 0.4.0.

**How it showed.** A batch program with a cache full of changed pages forked, on a busy link of 500 Mbit/s. One write of the child took 2.3-3.5 s.

**Cause.** The child inherits its parent's outbox, up to 8 MiB, but its allowance covered only the mapped pages. It had no frame until it had written that much back. The first guess was that it had to write back all that it held beyond its quota, but a shrinking process always keeps 32 frames free.

**Fix.** The outbox counts among the pages that a process joins with, after a restart too. The longest write took 9 ms.

**Test.** `test_a_child_gets_a_frame_before_it_has_written_its_inheritance_back`, in `tests/faults/cache/test_fence.py`.

## It came back with guarded pages

Once [a child's copies were bounded](../guarded-pages.md), the longest write took 0.50-1.07 s in ten runs. A trace of the child's counts showed two causes.

- No copy could leave until the inherited outbox was down to 2 MiB. Now one page may enter it for every two that leave.
- Copies that were only set aside during a stall counted as having left, so up to 640 shared pages got a turn in a row. Now only pages that are ordered out count.

The longest write then took about 0.1 s. `test_its_writes_do_not_wait_for_the_outbox_that_it_has_inherited`, in `tests/faults/cache/test_inherited_pages.py`, shows the first cause.
