# A new reservation is taken from a service before a job (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** A run started with `--reserve 72M`. Within half a second a service fell from 150 MiB to 98-118, while a job kept 45-67 of its 87. The service was 14 MiB short after 14 s. 0.6.1 does the same.

**Cause,** by reading. The ledger plans again at once, with the last round's quotas. `split_by_tier` (`plan.h`) splits `Tier::quota` evenly, with no regard to class, so the largest is cut first. `Controller::take_from_cheapest` would choose the job, but runs up to a second later.

**Lead.** No fix has been tried. Cut jobs' quotas first when quotas no longer fit.

**Test.** `test_a_new_reservation_is_taken_from_a_job`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail.
