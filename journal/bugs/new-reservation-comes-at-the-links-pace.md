# A new reservation comes at the link's pace

**Found by:** A model, testing 0.4.0.

**How it shows.** A new reservation of 256 MiB took 622-670 ms beside a writing scan. Its program starts only then.

**Cause.** A dirty frame is reused only once two donors have its page.

**Tried.** After 50 ms, the frames of running neighbours became [debts, as a stopped one's do](new-reservation-waits-for-neighbours.md). The same reservation then took 76 ms, and 86 ms beside a stopped scan (one run).

**Why it was taken back.** The pages still leave at the link's pace, so the host held more than its cache at each such start, with no fault anywhere.
That is what `test_a_new_reservation_takes_frames_from_whoever_can_give_them` forbids. With dirty pages, either the time or the cache's size can be kept, but not both. A reservation in the host's configuration never waits.

**Why it breaks no promise.** The 100 ms are for a process that has a reservation and falls short of it. `run` starts its program, and `set` and `set-host` report success, only once the frames are in hand.
The one way to start without them was [another bug](configured-service-starts-short.md). The wait itself is as long as before.

**Test.** `test_a_new_reservation_is_whole_once_it_is_granted`, in `tests/faults/cache/test_kept_reservations.py`. It replaces an expected failure that could pass only if the host held more than its cache.
