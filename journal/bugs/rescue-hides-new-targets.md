# A write to a rescue waited for its timeout

**Found** by a model, reading the outbox, and shown by a unit test. A write that had gone to a rescue was not sent to a new copy until it timed out, after 20 ms or more. No page was at risk.

**Cause.** A target counted as new if its id was higher than any that the write had gone to. A rescue's id is above all of a host's own.

**Fix.** A write remembers its targets, which takes 24 more bytes for each slot of the outbox.

**Test.** `AWriteThatWentToARescueGoesToANewCopyWithoutATimeout` in `src/host/paging/partition_test.cpp`.
