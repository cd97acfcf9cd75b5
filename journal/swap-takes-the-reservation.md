# A host's swap can take a reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** On a host with swap, a neighbour's local memory sent an idle service's 64 reserved MiB to disk. Status still counted them as resident.

**Cause.** Resident far pages are ordinary anonymous pages, which nothing locks.

**Still open.** No fix was built. The evictor cannot drop or move locked pages, and locking needs an allowance that users lack. `MemorySwapMax=0` in the service's unit keeps its pages from swap.

**Test.** `test_a_reservation_stays_out_of_swap`, in `tests/guest/test_page_movers.py`. It has not yet been run.
