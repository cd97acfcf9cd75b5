# A job that waits for room holds the cache (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Beside a waiting job with `--reserve 200M`, the only running service had 48 MiB of a cache of 256. If the service was there first, each try pushed out about 8 MiB.

**Cause,** by reading. The first in line tries every 5 s. `Admission::join` gathers the run's cache before `complete` asks for the room. At the refusal, `Ledger::close` holds that reservation for 10 s, and the next try renews the hold.

**Lead.** No fix has been tried. Ask for the room first, and hold nothing for a run that never started.

**Test.** `test_a_job_that_waits_for_room_takes_no_cache`, in `tests/faults/repair/test_room_line_in_trouble.py`, is expected to fail.
