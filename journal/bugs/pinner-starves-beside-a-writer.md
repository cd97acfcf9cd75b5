# On a slow link, a run that pins waited beside a job that kept writing

**Found by:** A model, testing [the wait for slow neighbours](pinner-is-killed-beside-a-slow-neighbour.md).

**How it shows.** With 64 MiB of cache and 100 Mbit/s, a run that pins 22 MiB stood at 16 for the 50 s that it was watched. At 300 Mbit/s it took 7.9 s in all. 0.4.0, whose pinners took neighbours' frames, needed 10 s.

**Cause.** By reading, the job came back to each page before the link had taken it, and so took it out of the outbox again. No frame came free.

**Fix.** Jobs give way to pinned pages that are owed frames, as they do to a new reservation. A job that is giving way waits for a page's write-back, where it used to take the page back.

**Test.** `test_it_gets_its_share_from_a_job_that_keeps_writing_on_a_slow_link` in `tests/faults/cache/test_room_for_pins.py`.
