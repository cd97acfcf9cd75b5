# A holder that shows no sign is parted from its pages (open)

**Found by:** A model, by reading the kernel's source.

**How it shows.** The kernel holds a page by a plain reference, and the page is evicted. From then on the holder and the program have different pages, so a read into it would be lost in silence.
We know of no driver that writes to such a page and shows none of [the signs](../held-pages.md). The test stands in for one with a pipe, which reads old contents.

**Cause.** `UFFDIO_MOVE` refuses pinned pages only. The test for other references runs only where a sign says that there may be some.

**Still open.** Running that test on every batch would close the gap. [It was measured](../held-pages.md#signs-of-the-whole-machine): a rewriting scan fell from 1.2 GiB/s to 0.73.
Worse, it needs `mbind`, which containers and sandboxes commonly forbid, so those programs could evict no changed page. The same entry has the other ways that were weighed.

**Test.** `test_under_a_holder_that_shows_no_sign` in `tests/programs/behaviour/test_held_pages.py`, expected to fail.
