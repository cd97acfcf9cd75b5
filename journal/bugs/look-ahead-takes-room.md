# A look took room, until the program died of `SIGBUS`

**Found by** a model that tested 0.7.0. With `--look-ahead` and `--commit touch`, a program that held 80 MiB passed a `--commit-limit` of 256 MiB within seconds. It moved through a large mapping, and gave old segments back with `MADV_DONTNEED`.

**Cause.** A look reads static data from an old copy, so it wrote to the segment before. It had guessed no branch, so its hint passed for a true write. The daemon took 4 MiB of room for that, which nothing gave back.

**Fix.** Any look may be wrong, so under `--commit touch` none hints a write to an empty page. That would also have kept room that was only granted ahead.
And the daemon takes no room for any hint, as it takes none for a nudge. That covers a hint that arrives after its page was discarded, and programs that still run with 0.7.0's library.

**Cost.** Under `--commit touch`, a look prepares no first write. The library's own hint for a write gains nothing in a block that has no room yet, and may spin for 150 µs there.

**Test.** `test_a_look_takes_no_room_for_a_segment_that_was_given_back`, where 0.7.0's program dies of `SIGBUS`.
