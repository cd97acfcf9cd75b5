# A host's swap can take a reservation (open)

**Found by:** A model, testing 0.4.0.

**How it showed.** On a host with swap, a neighbour's local memory sent an idle service's 64 reserved MiB to disk. Status still counted them as resident.

**Cause.** Resident far pages are ordinary anonymous pages, which nothing locks.

**Still open.** No fix was built. Locking on fault is charged for the whole mapping, not for its resident pages, and a user's allowance is 8 MiB. The daemon would have to raise each program's hard limit,
which the test machine refuses, and the evictor would have to drop and move locked pages. Reading swapped pages back from the daemon would take the disk's time, not 100 ms. `MemorySwapMax=0` in the service's unit keeps its pages from swap.

**Tried** in a small program of its own, as an ordinary user. `MLOCK_ONFAULT` on 64 MiB that were never touched failed with `ENOMEM`. On 4 MiB it worked, but `MADV_DONTNEED` and `MADV_FREE` there then failed with `EINVAL`, as a program's own raw calls would.
Locking only resident pages costs two mappings for each: 2,000 scattered pages made 4,000, of the 65,530 that a process may have. So no lock fits a reservation of a useful size.

**Test.** `test_a_reservation_stays_out_of_swap`, in `tests/guest/test_page_movers.py`. It fails for this reason under QEMU, on Linux 6.12.124, where the two tests that swap loses no write pass.
