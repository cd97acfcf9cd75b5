# `fork` shared `MADV_DONTFORK` memory, and the next write parted a page from its holder

**Found by** a model that tested 0.7.0. 0.6.1 has it too.

**How it showed.** A program gave its buffer `MADV_DONTFORK` or `MADV_WIPEONFORK`, forked while the kernel held a page of it, and wrote to that page. The holder kept the old page.

**Cause.** The advice was only noted. The child inherited the whole arena, and gave those regions up afterwards. By then the kernel had marked the parent's pages as shared, and it copies such a page at a write if it has a holder.

**Fix.** For the length of the real fork, both kinds of region have the kernel's `MADV_WIPEONFORK`. Its `MADV_DONTFORK` would leave a hole in the child's arena.
The daemon is told that the child has no page there, in the list that cold ranges use. That has 64 places, so the child's evictor is also kept from reading such a page until it is discarded.

**Cost.** Two calls for each such region at each fork. At the limit on mappings, the fork fails with `ENOMEM`.

**Tests.** `Holder.ForkLeavesWithheldMemoryAlone` and `test_calls_beside_direct_reads.py`.
