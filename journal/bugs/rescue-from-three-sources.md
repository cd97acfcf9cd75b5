# A rescue was filled from three holders at most

**Found** by a model that read 0.4.0's code. Another saw two rescues of one extent that never became equal. That run was not traced.

**Cause.** A taker filled a rescue with one sync, which names three sources, and then took it for finished. A page that only a fourth holder had stayed single, although the rescue counted as its second copy.

**Fix.** [Each holder offers its own pages](../rescue-by-progress.md) until another failure domain has them, so their number does not matter. Two rescues take each other's later pages in the same way.

**Test.** `RescueTest.CopiesThatAllDifferConverge`, with five holders and two rescues.
