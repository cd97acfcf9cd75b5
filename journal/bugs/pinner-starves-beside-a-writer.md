# On a slow link, a run that pins waits beside a job that keeps writing (open)

**Found by:** A model, testing [the wait for slow neighbours](pinner-is-killed-beside-a-slow-neighbour.md).

**How it shows.** With 64 MiB of cache and 100 Mbit/s, a run that pins 22 MiB stood at 16 for the 50 s that it was watched. At 300 Mbit/s it took 7.9 s in all. 0.4.0, whose pinners took neighbours' frames, needed 10 s.

**Cause.** Not traced. By reading, the pinner waits while the job has pages on their way out, and the job gives back almost no frames.

**Still open.** Undoing the wait would get the pinner killed again, which is worse. No other fix was tried.

**Test.** `test_it_gets_its_share_from_a_job_that_keeps_writing_on_a_slow_link` in `tests/faults/cache/test_room_for_pins.py`, expected to fail.
