# Closed pages that a child had shared never left a worker

**Found by** a model that tested 0.7.0.

**How it showed.** A worker that was forked after `setuid` made a table of 40 MiB `PROT_NONE`, while a helper of its own lived. The table stayed in the cache for good. A reserved neighbour that needed its frames could not start.

**Cause.** Such a process [cannot read its closed pages](inaccessible-pages-stay.md), so they must leave before they are closed. But a changed page that a child maps [does not leave](../held-pages-after-fork.md).

**Fix.** If any are left after the write-back, the children are given their own copies, as before `mremap`, and it is tried again.

**Cost.** That `mprotect` makes a copy of those pages for each child. If the children [cannot take them](mremap-beside-a-child-is-refused.md), it waits two seconds, and the pages stay as before.

**Test.** `test_they_leave_such_a_process_though_a_child_shared_them` in `tests/programs/behaviour/test_closed_pages.py`.
Its first version counted once, and now and then found a page. We took that for a failed write-back, but more tries changed nothing, and the page left under further pressure, as only a clean one can.
