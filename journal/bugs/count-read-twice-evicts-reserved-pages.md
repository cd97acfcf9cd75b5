# A reservation could lose pages while its owner's faults were being served

**Found by** CI, where `test_a_running_service_gains_and_loses_a_configured_reservation` once saw 39.996 MiB of a reservation of 40. 0.6.0 has the same code.

**How it showed.** On a busy machine, 2 of 24 runs were one page short. A shorter script was short in 4 of 120, once by 133 pages. The pages came back when the program next touched them.

**Cause.** `Eviction::spare_pages` worked out `mapped() - min(mapped(), floor)`. Faults are served without the partition's lock, so the second reading could be the larger one. The difference then wrapped around, and every page counted as spare. A trace showed an order for a process that had 6,556 pages and a reservation of 10,240. `Context::free_frames` read its count twice too. A search found no other such subtraction of a count that changes.

The first guesses were wrong: that `set-host` returns before the process knows its reservation, and that an earlier order was still under way.

**Fix.** Both use `minus_or_zero`, which reads each count once. It costs nothing.

**Test.** `ManyThreads.LoseNoPageOfAReservation` in `src/host/paging/threads_test.cpp`. It needs the race, so without the fix it failed only 3 of 20 runs. With it, it failed none of 20.
