# A large `fork` crawls beside a lossy donor (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** One donor of five lost 20% of its packets, at an MTU of 1500. A `fork` of 100 GiB, which otherwise takes 0.14 s, had not returned after 45 s, and another thread's read had waited 23-38 s. At 10% it took 3-7 s, and no read waited.

**Cause,** by reading. `Grants::add_clones` asks even an ailing holder, in batches of up to 1,024 items that one lost datagram loses. Repeats are halved, but each reply resets that, and counts as progress. `holds_orders` stops eviction meanwhile, so in the end no miss gets a frame.

**Lead.** No fix has been tried. Go around an ailing holder, or keep its batches short.

**Test.** `test_a_lossy_donor_holds_up_neither_a_large_fork_nor_reads`, in `tests/faults/network/test_overload.py`, is expected to fail. Reads begin to wait only later than the test watches, so today it fails on the `fork`.
