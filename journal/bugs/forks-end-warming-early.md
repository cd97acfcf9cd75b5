# Forks end warming early (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** A service forked every 20 ms, with a paging rate of 400 Mbit/s. `is-warm` said yes with 29-31 of its 96 MiB in memory, and no more came.

**Cause,** by reading. The cursor of `Warming::choose` passes a page when that is queued. Each fork calls `Loader::cancel_read_ahead`, which abandons up to 4 MiB, and nothing chooses those again. A late donor does the same through `ReadAheadQueue::expire`.

**Lead.** No fix has been tried. Move the cursor back to the first page that was abandoned.

**Test.** `test_a_service_that_forks_is_warm_only_once_it_has_its_pages`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail.
