# A profiler's read during a free poisoned the next allocation

**Found** by a model that tested 0.4.0. A program with one thread died of `SIGBUS` while another process sampled it with `process_vm_readv`.

**Cause, fix and cost** are those of [the same bug with hints](hint-during-free-poisons.md).

A *write* in that window was worse. It made a page that nothing discarded, so the next allocation there did not read as zeros. Our test showed that on 0.4.0.

**Test.** `OneStep.AccessDuringMunmapLeavesNothingBehind` in `tests/programs/behaviour`, with a block that keeps its extent and one that does not.
