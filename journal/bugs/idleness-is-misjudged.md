# A quiet service is taken for idle, and an idle parent is not (open)

**Found by** a model, in 0.6.0.

**How it shows.** A service that reads five times a second fell from 200 MiB to its fair share, for a job that gained little.

A parent that slept in `wait` kept 20 MiB of a divided 64 for over a minute, while its workers missed over a thousand times a second.

**Cause,** read from the code and not confirmed. `Gauge::classify` calls a process idle after 32 unanswered probes and 10 s without a fault, which a quiet service meets. But `schedule_probes` sends none to a process that does not miss, unless the cache is full and has several runs.

**Tests,** expected to fail:

- `test_a_service_with_little_work_keeps_its_pages_from_a_job_that_would_gain_little` in `tests/faults/cache/test_fair_shares.py`
- `test_a_parent_that_only_waits_leaves_a_divided_reservation_to_its_workers` in `tests/faults/cache/test_fair_shares.py`
