# A divided reservation moved before it was used

**Found by:** a model, tracing why the test of [restarts](restart-empties-divided-reservation.md) failed once in about twenty runs on a loaded machine.

**How it showed.** Three workers divided 48 MiB. Before any restart they had 46.7 MiB mapped, and stayed so.

**Cause.** The run kept all its frames, but they went to a worker by its demand, which runs ahead of its use. If it then slept, its siblings had given up pages for frames that stayed empty.

**Fix.** Targets still follow demand, but the floors below which nothing is evicted follow the pages that are mapped. A sibling's floor falls only as the newcomer maps pages, and its target stays above its floor.
The newcomer grows into the reservation's slack, so a worker that has not grown for a second gives back the frames that it left empty.

**Weighed.** With floors by what each holds and nothing else, an idle worker never yields to a larger busy one. A higher floor without a higher target could leave a sibling no frame to fault into.

**Cost.** In a full cache a part moves by about the reservation's slack, a thirty-second of it, in each tick of 10 ms.

**Tests.** `test_so_have_a_few_whose_needs_have_just_changed`, in `tests/faults/cache/test_kept_reservations.py`, and `DividedReservationStaysMapped...` in `tests/cache_sim/ledger_test.cpp`.
