# `explain` advised too little, or what would be refused

**Found by:** A model, following the manual.

**How it showed.** The JSON advised 4 MiB for a service that lacked cores. The text advised 255 MiB of a cache of 256. `SLOWDOWN` was 1.08 at a stall of 40%.

**Cause.** Only the text minded long waits. The curve goes up to the whole cache, and by a miss's usual time.

**Fix.** Both forms withhold the same advice. The host says what the run could reserve, by the check that admission uses. During a long wait the curve is raised to the measured waits.

**Cost.** `advised_reserve_bytes` is null more often. For a run that has ended, its user's limit is not counted.

**Tests.** `src/cli/commands/explain_sizes_test.cpp`, and `test_it_knows_the_most_that_the_host_would_grant` in `tests/system/test_advice.py`.
