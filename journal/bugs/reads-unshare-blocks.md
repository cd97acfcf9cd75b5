# Reads unshare the blocks of a service that spins (open)

**Found by** a model, in 0.6.0.

**How it shows.** Two threads of a service read the same pages at once, on busy cores. The run's room grew from 108 to 200 MiB. On full donors its child was killed within seconds, for writes that never happened. With `--wait sleep` neither shows.

**Cause,** read from the code and not confirmed. `Nudges::answer_for` takes a fault on a mapped, protected page for a write. A read looks the same if the page has just been mapped for another thread.

**Test,** expected to fail: `test_a_service_that_only_reads_goes_on_sharing_its_blocks` in `tests/faults/sharing/test_room_after_forks.py`.
