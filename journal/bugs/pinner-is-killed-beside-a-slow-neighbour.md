# A run that pinned less than its fair share was killed beside a slow neighbour

**Found by:** a model, when [a new test](pinning-scan-takes-a-fair-share.md) failed once on a loaded machine.

**How it showed.** On 64 MiB of cache and a link of 20 Mbit/s, a run that pinned 24 MiB beside a service with 52 MiB of dirty pages was killed, 4 times of 4.

**Cause.** The first frames that the neighbour gave up made good the pinner's overdraft, so it got no new one for over two seconds, and was judged hopeless though its target was higher. A stale count of pinned pages was suspected first, wrongly.

**A partial fix.** Those two seconds do not run while a process has fewer frames than its target. With 21 MiB pinned, kills fell from 2 of 2 to 4 of 10.

**The rest.** A busy neighbour maps pages again while they are being written back, so those write-backs free no frame. A trace showed one counted as stalled for 1.4 s in a row, and the pinner's target down to what it held.
A pinner now keeps its target while a stalled neighbour has pages on their way out. On the day of this fix the kill itself showed in none of 24 runs, so it is inferred from that trace.

**Cost.** Such a process waits for its neighbours' write-backs, and one that pins too much is stopped later. Beside a stopped neighbour it is still killed, since it might wait for ever.

**Tests.** `test_it_waits_for_a_neighbour_whose_pages_leave_slowly`, in `tests/faults/cache/test_fence.py`, and `PinnerWaitsForAStalledNeighbour...` in `tests/cache_sim/ledger_test.cpp`.
