# A service that is squeezed in its cgroup loses nearly all its cache (open)

**Found by** a model, which gave two tests of 0.6.1 a full cgroup again, after [room for tools](cgroup-kills.md) had taken that from them.

**How it shows.** A service with no reservation shares a cgroup with jobs that state a `--limit` as large as the cgroup. It fell from 40 MiB to 0.2, or from 100 to 3 or 8.
That was in 4 of 40 runs at a load of about 140 on 32 cores, 0 of 40 at about 100, and 1 of 6 with three fleets on two cores. In the last it had not recovered after 14 s, while a scan held 43 MiB. With no limit, 21 of 21 runs on two cores passed.

**Cause,** from one log of the cgroup's plans. As jobs started, the service's part fell a little below what it held. Its valued pages then fell with each eviction, and at times to none.
`divide_room` works the part out from those every 50 ms, so it fell from 41 MiB to 5 in three seconds. Why it did not grow back is not known.

**Whether 0.6.1 has it** is not known. It passed 21 of 21 runs with the limit and 58 of 58 without, but not side by side with these. `divide_room` has not changed since.

**Tests,** expected to fail: the limited cases of `test_scans_take_nothing_from_a_service_in_their_cgroup` in `tests/faults/cache/test_fence.py`,
and of `test_a_service_keeps_its_pages_from_a_job_that_would_gain_little` in `test_reservations_in_cgroups.py` beside it.
