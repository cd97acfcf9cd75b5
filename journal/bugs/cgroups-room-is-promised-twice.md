# A cgroup's memory is promised twice (open)

**Found by** a model, in 0.6.0.

**How it shows.** A job fills a cgroup of 512 MiB, and a service starts there with 200 reserved. Or two writing services of 70 MiB fork together in 256. Or a service with 96 MiB reserved in 128 forks twelve workers that write. Each time the kernel kills a process, though no local memory grows.

**Cause,** read from the code and not confirmed. `divide_room` grants a reservation at once, before others have left it, and even out of the half that `MemoryCgroups::divide` has set aside for outboxes and copies. `Account::has_room_to_copy` reads the spare room without taking any.

**Tests,** expected to fail:

- `test_a_new_reservation_beside_a_job_that_fills_the_cgroup` in `tests/faults/cache/test_cgroup_kills.py`
- `test_two_services_that_take_snapshots_at_once` in `tests/faults/cache/test_cgroup_kills.py`
- `test_the_workers_of_a_service_that_has_reserved_most_of_it` in `tests/faults/cache/test_cgroup_kills.py`
