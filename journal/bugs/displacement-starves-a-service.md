# A reservation that displaced a stopped job starved a service

**Found by:** A model, testing [the fix that caused it](new-reservation-waits-for-neighbours.md).

**How it shows.** On a cache of 256 MiB a batch job is stopped, and a run then reserves 160 MiB. An unreserved service falls from 30 MiB to 4, where its fair share is 45, and stays there while the job is stopped. Status shows nothing.
Before that fix the reservation was refused. A smaller reservation beside a stopped scan squeezed the service then too, to 16 MiB against 7 now.

**Cause.** Running neighbours made up for a stalled one after 25 ms, and it was displaced only after 500. By then the service had few pages, and so a small claim. The job's target had grown by the difference, and it was displaced only down to that.

**Fix.** A displaced run keeps its fair share at most, so whoever made up for it can grow again. [Services do not make up for it](service-pays-while-a-reservation-waits.md) in the first place.

**Cost.** More of a stopped job's pages can lie beside the cache, and the host needs the free memory for all of them before it displaces any.

**Tests.** `test_a_service_does_not_pay_while_a_new_reservation_waits_for_a_job[stopped]`, in `tests/faults/cache/test_fence.py`, and `JobThatMadeUpForAStoppedOne...` in `tests/cache_sim/ledger_test.cpp`.
