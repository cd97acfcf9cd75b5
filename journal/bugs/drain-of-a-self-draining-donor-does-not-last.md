# `drain` did nothing to a donor that was draining by itself

**Found by** a model that tested the operator's tools, in 0.7.0.

**How it showed.** Two donors drained because their stores had been deleted. `drain` said of each that it was empty and might be stopped. Their stores got their paths back, they filled again, and switching them off lost pages.

**Cause.** Status had one word for both kinds of drain, and the command sent no order to a donor that had it. `resize` skipped its check of room for the same reason.

**Fix.** A donor says `drains_by_itself`, and both commands ask `is_told_to_drain`. The order is sent even to a donor that seems to have one, since an earlier release does not say which it is.

**Test.** `test_a_drain_outlasts_the_one_that_a_donor_began_by_itself`.
