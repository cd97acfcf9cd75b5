# `mremap` and `mprotect` can leave a reservation short

**Found by** a model, in 0.6.0.

**How it shows.** After each `mremap` of 48 MiB, a reservation of 16 lacks up to 100 pages. A kill of the daemon during `mprotect` costs 255 to 512. The pages return only when the program misses them.

**Cause,** in 0.6.0. `Mover::copy` has 128 pages in the cache twice for a moment, so eviction removes others before the source is discarded. A flush maps its victims again only if `Victim::flushed` is set, and `Eviction::restore` does not restore that mark.

**Fix.** A process with a reservation remembers the last 2,048 pages that left it. If it has fewer mapped than its reservation, it fetches those back.
A higher floor during `mremap` was considered. A small reservation with an equal limit has no frames for that.

**Cost.** An owner that frees memory may fetch up to 8 MiB that it has not asked for.

**Tests.** `test_a_reservation_is_whole_after_mremap` and `test_a_reservation_is_whole_after_the_daemon_died_in_mprotect`, in `tests/faults/cache/test_pages_through_restarts_and_calls.py`.
