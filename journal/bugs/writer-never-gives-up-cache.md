# A run that writes as fast as its link allows never gives up cache (open)

**Found by** a model, in 0.6.0.

**How it shows.** 30 s after `set --limit 32M`, a job that writes at random still had 200 MiB. A service that does the same kept the whole cache from a second one, and `CACHE_HELD` asked the operator to continue it.

**Cause,** read from the code and not confirmed. `Eviction::follow_quota` lowers the allowance only to what the process holds and 32 frames more. Its own waiting faults take each frame that comes free. `is_stopped` means only that no frame has come back for a second.

**Tests,** expected to fail:

- `test_a_job_that_writes_as_fast_as_its_link_allows_comes_down_to_a_new_limit` in `tests/faults/cache/test_fair_shares.py`
- `test_a_service_that_writes_as_fast_as_its_link_allows_makes_room_for_another` in `tests/faults/cache/test_fair_shares.py`
