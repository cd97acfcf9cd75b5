# Reads unshare the blocks of a service that spins

**Found by** a model, in 0.6.0.

**How it shows.** Two threads of a service read the same pages at once, on busy cores. The run's room grew from 108 to 200 MiB. On full donors its child was killed within seconds, for writes that never happened. With `--wait sleep` neither shows.

**Cause,** read from the code. `Nudges::answer_for` takes a fault on a mapped, protected page for a write. A read looks the same if the page has just been mapped for another thread.

**Fix.** A child gets [room of its own](../room-for-children.md). The same guess took room for memory that had never been written, so a nudge now asks for none. A spinning thread's first write to a block that was not granted ahead waits until it stops spinning.

**Test.** `PartitionTest.AWriteThatIsOnlyGuessedTakesNoRoom`, and `test_a_service_that_only_reads_takes_no_room` in `tests/faults/sharing/test_room_after_forks.py`.
