# `mremap` lost other threads' writes, and showed them zeros

**Found** by a model that tested 0.4.0. With `MREMAP_DONTUNMAP` a third of a thread's additions vanished. With `MREMAP_FIXED` readers saw zeros that neither table had held.

**Cause.** The destination was mapped empty and then filled. The source stayed writable between a page's copy and its discard.

**Fix.** The call [holds](../holds.md) writes to the source, and all access to the destination and to the part of the source that has gone. A resident page moves. Any other is written back if it is dirty, and only then copied.
If the destination is in use, the contents stop at a third place first. So no thread sees the new destination while the source is still there, and a failure can be undone.

The old code lifted the source's write protection before a move. Had the move failed, a thread could have written a page that counted as clean. The daemon now lifts it at the destination.

**Cost.** A move over another mapping takes about twice as long, and needs addresses and room on donors for a third copy meanwhile. [Figures](../holds.md).

**Tests.** `OneStep.Mremap*`, `OneStep.MovedPagesAreReadOrRefused` and `IoUring.MremapThatMeetsAPinChangesNeitherRange` in `tests/programs/behaviour`. The last also passed before, and guards the undoing.
