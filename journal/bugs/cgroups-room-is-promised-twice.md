# A cgroup's memory is promised twice

**Found by** a model, in 0.6.0.

**How it shows.** A job fills a cgroup of 512 MiB, and a service starts there with 200 reserved. Or two writing services of 70 MiB fork together in 256. Or a service with 96 MiB reserved in 128 forks twelve workers that write. Each time the kernel kills a process, though no local memory grows.

**Cause,** in 0.6.0. `divide_room` grants a reservation at once, before others have left it, and even out of the half that `MemoryCgroups::divide` has set aside for outboxes and copies. `Account::has_room_to_copy` reads the spare room without taking any.

**Fix.** Every grant draws on the cgroup's [one account](../cgroup-account.md). A new reservation is granted only once neighbours have left its memory. Outboxes and children's copies get only what the reservations leave, and room for a parent's copies is taken from the account.

**Cost.** A new reservation waits for its cgroup's other programs, and is refused if they are stopped. In a cgroup that is nearly all reserved, outboxes are small, so write-back is slower.

**Tests.** `test_a_new_reservation_beside_a_job_that_fills_the_cgroup`, `test_two_services_that_take_snapshots_at_once` and `test_the_workers_of_a_service_that_has_reserved_most_of_it`, in `tests/faults/cache/test_cgroup_kills.py`, and the unit tests `PlanCgroup.*`.
