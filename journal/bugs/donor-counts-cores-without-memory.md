# A donor with no address space left could die as it counted its cores

**Found by** CI, which cut the name of the failing case from its log. Unit tests now print only their failures.

**How it showed.** Hundreds of runs of each case of `donor_test` passed, busy and on one core, and we suspected the tests of races and of huge pages. Then a checkout at another path failed `Reading.AThreadThatGetsNoHeapIsDoneWithout` in 150 runs of 150. We take that for CI's failure, which cannot be proved.

**Cause.** `Readers::follow_load` reads the cgroup's quota of cores through a stream, which needs a buffer of 8 KiB. Whether the heap still had that depended on the lengths of paths.

**Fix.** Without memory it keeps its threads as they are.

**Test.** That case now uses up the heap. It failed 20 runs of 20 without the fix, and passed 300 with it, at 120 paths.
