# A divided reservation stayed a little short

**Found by:** A model, testing 0.4.0.

**How it showed.** 24 workers had 63.2-63.9 MiB of the 64 that they divided, and 49 processes had 60.

**Cause.** The run had one allowance of slack, but each process keeps its own, and an idle one leaves its working minimum unused.

**Fix.** A divided run gets that much for each process, on top of its reservation.

**Cost.** 256 KiB for each process, and its slack of at least 128 KiB. With only the larger of the two, 16 sleeping workers once had 47.6 of 48 MiB. It comes from the unreserved cache, and may exceed the run's limit.

**Test.** `test_many_workers_have_the_whole_of_a_divided_reservation`, in `tests/faults/cache/test_kept_reservations.py`.
