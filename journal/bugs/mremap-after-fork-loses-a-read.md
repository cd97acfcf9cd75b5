# `mremap` beside a child parted a page from its holder

**Found by** a model, while it fixed [the loss after a `fork`](held-page-leaves-after-a-fork.md), of which this was the rest.

**How it showed.** The kernel held a page, as for a direct read from NFS. The process forked, and while the child still mapped that page, moved it with `mremap`. The page was copied, and the read would have arrived in the original.
A pipe stood for the read. The same went for the growth of a mapping that the process had made while it was small.

**Cause.** A page that another process maps [can be neither examined nor moved](../held-pages-after-fork.md). Eviction can leave it where it is, and `mremap` cannot.

**Fix.** Before such a move the daemon finds the processes that map the same frames. Only the oldest of them can have a holder that writes. So a page that an older one maps needs no examination, and each younger one is given a copy:
the daemon reads a byte there with `process_vm_readv`, and the kernel copies a shared page before it pins it. That works on a child that is stopped or not paged. The page is then examined like any other, and a held one gives `EBUSY`.

| Instead | Why not |
|---|---|
| Always fail with `EBUSY` | Every `mremap` of changed memory would fail while a child lives |
| Move such pages with the kernel's `mremap` | Each run of resident pages would become a mapping of its own, which never merges again, and bring its old stripe along |

**What we got wrong.** We told age by a pidfd's inode. On Linux 7.3 those come from a batch for each CPU, so a child could pass for the older, and the page was lost again. Age now goes by the start time, and then by the process id.

**Cost.** One copy for each child, of each changed page in the cache that moves, where the parent used to make one. The copies are drawn from the memory cgroup's account. Such a move also starts a thread in the daemon, which reads every process's `stat` if any page is shared.
The move fails with `EBUSY` after a second if the cgroup has no room, or a sharer cannot be found or read, as when its first thread has ended or it has made the page inaccessible. `realloc` then copies.

**What is left,** by reading. Between the daemon's look at a child's page and its read, that child could write to the page, begin a direct read there, and fork. And with swap, local memory that a child has swapped out passes for unshared.

**Tests.** `test_mremap_moves_free_pages_and_parts_none_from_its_holder` and `test_an_early_mapping_grows_beside_a_child_unless_it_is_held`, in `tests/programs/behaviour/test_held_pages_after_fork.py`.
