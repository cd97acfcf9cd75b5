# A child of `fork` waited seconds for its first frame

**Found by:** A model, testing 0.4.0.

**How it showed.** A batch program with a cache full of changed pages forked, on a busy link of 500 Mbit/s. One write of the child took 2.3-3.5 s.

**Cause.** The child inherits its parent's outbox, up to 8 MiB, but its allowance covered only the mapped pages. It had no frame until it had written that much back. The first guess was that it had to write back all that it held beyond its quota, but a shrinking process always keeps 32 frames free.

**Fix.** The outbox counts among the pages that a process joins with, after a restart too. The longest write took 9 ms.

**Test.** `test_a_child_gets_a_frame_before_it_has_written_its_inheritance_back`, in `tests/faults/test_fence.py`.
