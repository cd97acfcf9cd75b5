# `mremap` refused moves that had worked

**Found by:** A model, testing the fixes in `mremap-drops-a-lock.md` and `refused-mremap-destroys-its-destination.md`, which caused it.

**How it showed.** Three fixed moves onto far memory failed: of a partly locked far range, and with `MREMAP_DONTUNMAP`, of a local range with a guard page and of one whose address was less than its length.

**Cause.** A mixed far range was always refused. A local one was first moved to where the kernel likes, which takes only one mapping, and with a hint of 0, which the kernel tests for overlap.

**Fix.** A mixed far range moves one mapping at a time, as in Linux. The hint is the destination. A local range of several mappings goes there directly.

**Cost.** If one of several far mappings cannot move, those before it have moved. If the kernel refuses the direct move, the destination is unmapped.

**Tests.** `MixedMremap.Moves*` and `LocalMremap.*`, in `tests/programs/behaviour`.
