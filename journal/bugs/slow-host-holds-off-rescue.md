# A host that repaired very slowly held off the rescue

**Found** by a model, reading the rule of [rescue by progress](../rescue-by-progress.md). One repair in every ten seconds counted as coping, however many extents were left.

**Fix.** After its first 30 s, a host copes only while its count is under a straight line from the first count to zero, seven minutes later. A host that falls behind leaves the donors about as large a part of the ten minutes as of the work.

**Cost.** Where links allow no such pace, host and donors both repair, and may make some copies twice.

**Test.** `AHostIsLeftToItselfOnlyAtAPaceThatEndsWithinTenMinutes` runs donors on a virtual clock. It was not shown on real processes.
