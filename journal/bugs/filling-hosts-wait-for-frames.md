# When many programs fill memory at once, accesses wait seconds (open)

**Found by** a model, in 0.6.0.

**How it shows.** 144 programs on four hosts each write 12 MiB to three donors that take in 200 Mbit/s, with no `link` set. Up to 92 of them waited over a second in one access, and the longest 4.3 s.

**Cause,** read from the code and not confirmed. A full process gets a frame only when a write is acknowledged. `LinkScheduler::pages_per_message` sizes messages by the host's link and not by the donor's credit, so each process waits while all the others send 15 pages.

**Test,** expected to fail: `test_many_programs_fill_their_memory_at_once_over_slow_links` in `tests/faults/network/test_stalls_beside_bad_links.py`.
