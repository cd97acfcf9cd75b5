# `mremap` over another mapping copied a page that the kernel held

**Found by** a model that tested 0.7.0. 0.6.1 has it too.

**How it showed.** The call succeeded, and the page's holder kept an orphan: a pipe's reader got old bytes.

**Cause.** Such a move stops at free addresses on its way. Only the first stage tested for holders, and it moved a held page whole. The second copied whatever it could not move at once, and so did the way back after a failure.

**Fix.** Once any page has moved whole, every stage copies only [what a flush has tested](../no-page-is-parted.md), and moves the rest. Where the last stage could not move a page, none moves in the first:
that is a move to local addresses, or of writable code. A held page then gives `EBUSY`, before anything has changed.

**Cost.** A move over a mapping that does not fit the cache makes a further call for each 128 pages that it copies. A move to local addresses writes its changed pages back first.

**Tests.** `Holder.Mremap*` and `test_calls_beside_direct_reads.py`.
