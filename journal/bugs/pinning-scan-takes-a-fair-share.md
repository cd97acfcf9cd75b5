# A scan that pinned one buffer pushed a service out

**Found by:** a model, testing [the claim for pinned pages](pinner-within-fair-share-is-killed.md), which caused it.

**How it showed.** On 256 MiB of cache, a scan registered a 16 MiB io_uring buffer. It then held 120 MiB for ten seconds, and an unreserved service fell from 200 to 124 MiB.

**Cause.** One overdraft for pinned pages gave the run its whole fair share, however few they were, and the scan filled the rest.

**Fix.** The claim is for the pages that were found unable to leave, with the usual room to grow: an eighth, and half a window. The fair share still bounds it.

**Cost.** A run that pins much gets its frames in steps.

**Test.** `test_a_scan_that_pins_a_buffer_takes_little_more_than_that_from_a_service`, in `tests/faults/cache/test_fence.py`.
