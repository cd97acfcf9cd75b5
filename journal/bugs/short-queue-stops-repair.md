# A short queue stopped repair

A model found this, testing 0.4.0. A donor behind a queue of 32 KiB pulled no page at all, so memory stayed single.

**Cause.** A pull always asked for eight pages, and the queue dropped the tail of every reply.

**Fix.** A pull that times out, with nothing heard from its source since it left, halves the pulls from that source. They grow by a page after every 32 replies.

**Cost.** After a source has paused, up to 224 pulls are shorter than they could be. Behind a short queue, each attempt to grow too far costs a timeout.

**Test.** `test_repair_gets_through_a_short_queue`.
