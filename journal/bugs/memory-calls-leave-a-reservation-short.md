# `mremap` and `mprotect` can leave a reservation short (open)

**Found by** a model, in 0.6.0.

**How it shows.** After each `mremap` of 48 MiB, a reservation of 16 lacks up to 100 pages. A kill of the daemon during `mprotect` costs 255 to 512. The pages return only when the program misses them.

**Cause,** read from the code and not confirmed. `Mover::copy` has 128 pages in the cache twice for a moment, so eviction removes others before the source is discarded. A flush maps its victims again only if `Victim::flushed` is set, and `Eviction::restore` does not restore that mark.

**Tests,** expected to fail:

- `test_a_reservation_is_whole_after_mremap` in `tests/faults/cache/test_pages_through_restarts_and_calls.py`
- `test_a_reservation_is_whole_after_the_daemon_died_in_mprotect` in `tests/faults/cache/test_pages_through_restarts_and_calls.py`
