# A run that pinned less than its fair share was killed beside a slow neighbour (open)

**Found by:** a model, when [a new test](pinning-scan-takes-a-fair-share.md) failed once on a loaded machine.

**How it showed.** On 64 MiB of cache and a link of 20 Mbit/s, a run that pinned 24 MiB beside a service with 52 MiB of dirty pages was killed, 4 times of 4.

**Cause.** The first frames that the neighbour gave up made good the pinner's overdraft, so it got no new one for over two seconds, and was judged hopeless though its target was higher. A stale count of pinned pages was suspected first, wrongly.

**A partial fix.** Those two seconds do not run while a process has fewer frames than its target. With 21 MiB pinned, kills fell from 2 of 2 to 4 of 10.

**Still open.** The rest are not traced. A neighbour that gives nothing back for half a second counts as stalled, which takes the pinner's target down again, and that is the likely cause.

**Cost.** Such a process waits for its neighbours' write-backs, and one that pins too much is stopped later.

**Test.** `test_it_waits_for_a_neighbour_whose_pages_leave_slowly`, in `tests/faults/test_fence.py`, is an expected failure that depends on timing.
