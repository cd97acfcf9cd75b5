# Open: any user's lock passes for a donor's claim

**Found** by a model, reading 0.4.0. Donors note their promises as read locks on their tmpfs's root, their cgroups and `/proc/meminfo`. Another user's byte-range lock on the tmpfs
counts as a promise, so the donor refuses grants while it is held. By reading, the same holds for the other two. No page is lost.

**Cause.** The kernel does not say who holds an open file description's lock.

**Considered, and not built.**

- Process-owned locks name their holder, whose user could be checked. But they end whenever the process closes that file, and a holder in another pid namespace has no number, so containers could either not share or not be protected.
- A ledger in a private file is not seen by other users' donors or from containers, which then promise the same memory twice.
- A secret in the lock's offset can be read from `/proc/locks`.

**Test.** `tests/faults/test_donor_ledger.py`, expected to fail.
