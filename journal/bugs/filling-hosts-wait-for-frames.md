# When many programs fill memory at once, accesses wait seconds (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** 144 programs on four hosts each write 12 MiB to three donors that take in 200 Mbit/s, with no `link` set. Up to 92 of them waited over a second in one access, and the longest 4.3 s.

**Causes.** Each program's share of those links is under 50 pages a second, and a full process gets a frame only when a write is acknowledged.

1. A process above its quota forfeits up to 64 frames, and its faults waited until all those pages had left. A service gets above its quota when it overdraws because its write-backs seem stalled.
2. Messages were sized by the host's link, and not by the donor's credit, so a job waited while all the others sent 15 pages.

The first guess named only the second. With that and the [windows](../own-load.md) changed, 95 and 102 programs still waited over a second. On the host that was looked at, all of them were services.

**Fix.** Forfeits lapse when a fault has waited for 200 ms, unless a reservation waits for those frames. Writes are short enough for all busy processes to have a turn in 50 ms.
At first only a wait for a free frame ended the forfeits. Accesses, probably to pages in the outbox, then still took up to 1.8 s. With any wait counting, the longest access took 0.74 s.

**Tests.** `WritesAreShorterIfManyFlowsShareLittleCredit` in `src/host/link/link_scheduler_test.cpp`, and `test_many_programs_fill_their_memory_at_once_over_slow_links` in `tests/faults/network/test_stalls_beside_bad_links.py`.

**Still open.** In five runs on four cores of a busy machine, the longest access took 0.5-0.9 s. That is within the bound, but with little to spare.

With [a window for each donor](../donor-windows.md) it took 0.25-0.35 s in three runs on twelve cores, against 0.35 and 0.68 before. With three tests at once it took 0.63-1.07 s, against 0.57-0.59, and on cores that were overloaded many times over, 1.0-1.5 s.
