# A granted reservation is dropped for a later one in its cgroup

**Found by** a model, in 0.6.0.

**How it shows.** A service has 48 MiB reserved in a cgroup of 160. A neighbour gets 120 by `set-host`, or brings them as it enters. The service loses most of its pages, or is killed, and status shows nothing. Nor does it when a lowered limit fits each of two reservations but not both. `set-host` also grants a detached service more than its whole cgroup.

**Cause,** in 0.6.0. `check_room_for_recorded_runs` checks each reservation alone, by the founder's pid. Admission checks only the cgroup in which a run begins. `drop_reservations_beyond` then keeps those of the runs that hold most, and `HostCache::shortfalls` compares each with the whole cgroup.

**Fix.** A cgroup's [account](../cgroup-account.md) remembers what it has kept for each run. That goes before a newcomer and before a raise. Whatever it cannot keep shows as `RESERVATION_SHORT`. `set-host` is judged as `run` and `set` are, with all the cgroup's reservations together.

**Cost.** None.

**Tests.** `test_status_shows_a_reservation_that_no_longer_fits_beside_another`, `test_a_reservation_is_kept_from_a_run_that_enters_the_cgroup_later` and `test_set_host_refuses_a_reservation_that_the_cgroup_cannot_hold`, in `tests/faults/cache/test_reservations_in_cgroups.py`.
