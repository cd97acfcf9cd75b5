# A resumed fork's child was killed for lack of third copies

**Found by** a model. It came with the change that lets a resumed fork leave the repair to its child, and was never released.

**How it showed.** A run of three copies forked within its reserved room, with one of three donors dead. The host daemon was killed during the `fork`, and a donor was slow to answer the new one. `fork` returned a child, which was killed 4 s later with two good copies.

**Cause.** The child's wait did without third copies only if the reservation covered another heap of its size. Its own counted as used already.

**Fix.** Such a child has been admitted, so it does without third copies whenever it waits for them in vain.

**Test.** `test_its_child_does_without_third_copies` in `tests/faults/calls/test_resumed_forks.py`.
