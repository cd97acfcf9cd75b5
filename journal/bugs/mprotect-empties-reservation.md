# `mprotect(PROT_READ)` emptied a reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** A service loaded the 128 MiB that it had reserved, and made them read-only. It was left with 1 MiB.

**Cause.** Dirty pages are written back before they lose write access, by evicting them, and nothing mapped them again.

**Fix.** While the process is below its reservation, each such page is mapped again from the outbox, write-protected, as it is for a reader. It is clean once the donors have it. The service keeps 129 MiB. A moving `mremap` was suspected too, but kept its pages.

**Cost.** One more copy of each reserved dirty page, within the `mprotect`.

**Test.** `test_a_memory_call_leaves_a_reservation_mapped`, in `tests/faults/cache/test_kept_reservations.py`.
