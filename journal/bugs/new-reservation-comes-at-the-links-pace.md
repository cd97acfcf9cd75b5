# A new reservation comes at the link's pace (open)

**Found by:** A model, testing 0.4.0.

**How it shows.** A new reservation of 256 MiB took 622-670 ms beside a writing scan. Its program starts only then.

**Cause.** A dirty frame is reused only once two donors have its page.

**Tried.** After 50 ms, the frames of running neighbours became [debts, as a stopped one's do](new-reservation-waits-for-neighbours.md). The same reservation then took 76 ms, and 86 ms beside a stopped scan (one run).

**Why it was taken back.** The pages still leave at the link's pace, so the host held more than its cache at each such start, with no fault anywhere.
That is what `test_a_new_reservation_takes_frames_from_whoever_can_give_them` forbids. With dirty pages, either the time or the cache's size can be kept, but not both. A reservation in the host's configuration never waits.

**Test,** expected to fail: `test_nor_does_one_whose_pages_leave_slowly`, in `tests/faults/cache/test_kept_reservations.py`.
