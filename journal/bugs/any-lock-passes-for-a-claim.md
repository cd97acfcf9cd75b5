# Any user's lock passed for a donor's claim

**Found** by a model, reading 0.4.0. Donors noted their promises as read locks on their tmpfs's root, their cgroups and `/proc/meminfo`. Another user's byte-range lock on the tmpfs
counted as a promise, so the donor refused grants while it was held. No page was lost.

**Cause.** The kernel does not say who holds an open file description's lock.

**Fix.** The locks are gone. [A grant takes its memory](granted-memory-is-not-backed.md), so the kernel's own counts include every promise.
Process-owned locks, a private file and a secret in the lock's offset had been considered: the first two fail between containers, and the secret shows in `/proc/locks`.

**Test.** `tests/faults/stores/test_other_users.py`.
