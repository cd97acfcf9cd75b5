# A quiet service is taken for idle, and an idle parent is not

**Found by** a model, in 0.6.0.

**How it shows.** A service that reads five times a second fell from 200 MiB to its fair share, for a job that gained little.

A parent that slept in `wait` kept 20 MiB of a divided 64 for over a minute, while its workers missed over a thousand times a second.

**Cause.** `Gauge::classify` called a process idle after 32 unanswered probes and 10 s without a fault, which a quiet service meets. No probe takes a page of a reservation, so a waiting parent never met it.
The test showed two more causes. A process that missed no more went on keeping frames free for its last read-ahead, so it evicted pages, its claim fell with them, and it evicted more.
And for half a second after a service had filled its memory, a job's new memory ranked with that, and took half.

**Fix.** A process is *asleep* once its own threads have used no processor time for 10 s. Such a process claims no part of a divided reservation.
A service that still runs, and whose probes hardly return, keeps its pages until so many have been out for so long that one touch a second would have found five. It has at most 1/128 of them out. What it has just filled goes before a job's new memory, and read-ahead ends after a second without a fault.

The first try read the whole process's time. That never stands still, because the evictor wakes now and then, so that thread's time is left out. It also put no bound on the probes, which slowly drained the service.

**Cost.** A service that runs a timer and touches no far page keeps its cache for about eleven minutes, by calculation, where it took 10 s. One of 16 GiB keeps it for fourteen.

**Tests.** `test_a_service_with_little_work_keeps_its_pages_from_a_job_that_would_gain_little` and `test_a_parent_that_only_waits_leaves_a_divided_reservation_to_its_workers`, in `tests/faults/cache/test_fair_shares.py`, and `Controller.KeepsThePagesOfAServiceThatIsTooQuietForProbes`.
