# A node that could start no thread answered no operator

**Found** by a model, when `test_a_donor_that_can_start_no_thread_makes_do` failed twice in a row. The donors served pages, and `status` said `NO_ANSWER`.

**Cause.** Each command runs on a new thread, and without one the client was left to ask again. The test passed only while libc still had a spare stack, which a bulk thread could take first.

**Fix.** Without a thread, the command runs on the one that received it.

**Cost.** Other operators' commands then wait for it.
