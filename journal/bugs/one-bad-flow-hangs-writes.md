# One bad flow hung all writes

A model found this, testing 0.4.0. An eighth of the flows to one donor were dropped, as by a dead member of a bond. Writes stood still until the fault ended, and the donor stayed sound.

**Cause.** A lost write only brought a trial forward, and that passed on another socket. The write was then repeated on its own for ever.

**Fix,** in three parts.

1. [Real work judges a donor too](../real-work-judges-donors.md), so writes go around it.
2. That takes three sendings of one page. Repeats joined the back of the queue, and a window of 60 pages with a timeout of 250 ms needed up to 2 s to get round the outbox.
   Now the first page of each timeout goes to the front. On crowded cores a write waited over 0.9 s in 5 of 24 runs before, and no access over 0.22 s in 20 runs after.
   Sending every repeat first was rejected on paper: a donor that is merely behind would get more duplicates.
3. Where no other donor can take the copy, the flow itself must change. A socket takes a new port number if a donor answers none of its bulk requests for about half a second, but answers another socket's.

Wrong guesses at the second part: that the donor passed for busy, and that a scan waited for read-ahead. A log of each timeout's count of sendings showed the cause.

**Cost.** A change of port loses the answers that were on their way to it, from any donor, and those requests are repeated. The time doubles with each change until an answer comes, so a long queue cannot keep that up.

**Since then,** [detours](dead-flows-hang-reads-and-repairs.md) have replaced the third part, and its cost.

**Tests.** `test_a_donor_that_passes_trials_and_loses_writes_is_gone_around_and_named[bad_flows]` and `test_writes_find_another_flow_to_a_donor_that_cannot_be_gone_around`.
The second names ports in a set, because with two adjacent `!=` matches of ports its nft rule dropped the trials too.
