# Moving a local range with a gap destroyed the far pages under the gap

**Found by:** A model.

**How it showed.** A fixed `mremap` of a shared range with an unmapped page succeeded. A read of the destination under the gap never returned.

**Cause.** The whole destination was emptied and given up. Since 6.17 Linux skips gaps, so that page still belonged to the userfaultfd, and nobody served it.

**Fix.** Such a move fails with `EFAULT` before anything changes, as it does for a far range with a gap, and on earlier kernels. Carrying it out would need a list of the process's mappings.

**Cost.** One `msync`.

**Test.** `RefusedMremap.OfALocalRangeWithAGapKeepsBothRanges`, in `tests/programs/behaviour`.
