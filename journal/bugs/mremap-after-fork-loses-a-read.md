# `mremap` beside a child parts a page from its holder (open)

**Found by** a model, while it fixed [the loss after a `fork`](held-page-leaves-after-a-fork.md), of which this is the rest. 0.6.1 has it too.

**How it shows.** The kernel holds a page, as for a direct read from NFS. The process forks, and while the child still maps that page, moves it with `mremap`. The page is copied, and the read arrives in the original.
A pipe stood for the read. `realloc` of a buffer that is being read into is wrong anyway, so it takes a program that calls `mremap` itself.

**Cause.** A page that another process maps [can be neither examined nor moved](../held-pages-after-fork.md). Eviction can leave it where it is, and `mremap` cannot.
By reading, the same holds when `mremap` grows a mapping that the process made while it was small.

| Way | Why not |
|---|---|
| Fail with `EBUSY`, as for a page that is known to be held | Every `mremap` of changed memory would fail while a child lives |
| Move such pages with the kernel's `mremap` | Each run of resident pages would become a mapping of its own, which never merges again, and bring its old stripe along |
| Have the daemon make the children copy the page, by `process_vm_readv`, and then examine it | Not built, and the most likely fix. It takes a copy for each child, and the call waits if the child evicts the page meanwhile. It must spare a process whose own read holds the page, which is the oldest that maps it |

**Test,** expected to fail: the last case of `test_mremap_moves_free_pages_and_parts_none_from_its_holder` in `tests/programs/behaviour/test_held_pages_after_fork.py`.
