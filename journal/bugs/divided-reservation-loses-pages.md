# A divided reservation still lost pages

**Found by:** CI, when three workers had 47.9 of 48 MiB mapped after a restart of the host daemon. A model traced it.

**How it showed.** That test passed 28 of 28, some by only 0.14 MiB. The samples were not at fault, since the workers sleep. With smaller workers on a link of 100 Mbit/s, 4 runs of 4 held 16 to 21.5 of 24 MiB.

**Causes.** [A worker's floor follows what it has mapped](divided-reservation-moves-ahead-of-use.md), but there were three exceptions. Which of them CI met is not known.

- A worker with any debt, or any page still shared with its parent, fell to its part at once. A child under 100 ms old went from 8 MiB to 1 when the next was born.
- While a worker was stalled, the parts came to less than the reservation, and so did the floors.
- By reading: a new daemon planned for each process before that had said what it had mapped, so the last one taken over had too low a floor until the next tick.

**Fix.** A worker keeps all its mapped pages that have frames, the floors always come to the whole reservation, and a process is counted before it is taken over.

**What remains,** by reading. Until the workers have filled the reservation once, a sleeping one's unused part is withheld from the others for a second.

**Tests.** `test_a_divided_reservation_stays_mapped_through_restarts`, in `tests/faults/cache/test_kept_reservations.py`, again allows no shortfall and waits for nothing. `NewChildKeepsItsOwnPages...` and `StalledWorker...` are in `tests/cache_sim/ledger_test.cpp`.
