# `mremap` beside a child parted a page from its holder (open for one race)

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
The move fails with `EBUSY` after two seconds without a copy. `realloc` then copies.

**A second model** ran small programs under this and 0.6.1, and checked every byte. Moves worked in a child, and beside 1 or 20 children that were idle, stopped, writing, moving, ending, in `exec`, under another user, not dumpable or in a pid namespace.
They worked through kills of the host daemon, with `--commit touch` and three copies, and with either library beside the other's daemon. These did not:

| Case | 0.6.1 | The first fix | Now |
|---|---|---|---|
| A memory cgroup, even of 128 MiB for 32 MiB and one child | Moved | `EBUSY` in 5 set-ups of 5, since it asked for all the room at once | Copies go 256 pages at a time, and wait for room |
| A child forks during the call | Moved | `EBUSY` in 4 of 4 | The search is repeated |
| A child's first thread has ended | Moved | `EBUSY` | Another of its threads is used |
| A held page, a child, and another with the same address space, as after `vfork` | Not run | The page was lost: the read there copied the parent's own | Such a child maps the same channel, and is passed over |
| Four stopped children share 32 MiB in a cgroup of 128 | Moved | Not run | `EBUSY`: their copies can neither fit nor leave |
| A child has moved an early mapping, or cannot read it | Moved | `EBUSY` | It grows, and stays local |

**Three more ways** were found by reading, and a later model tried them.

| Way | Outcome |
|---|---|
| The daemon may not call `kcmp`, so a child with the same address space passes for any other | Reproduced on 0.7.0, and fixed. The daemon compares the line of `/proc/PID/maps` that names the channel, and no longer calls `kcmp` |
| With swap, a page of an early mapping that is swapped out passes for unshared | Not reproduced. The evictor now maps such pages again before the daemon looks. One that either process has in swap at that look, and maps again before the test, would still pass |
| Between the daemon's look at a child's page and its read, that child writes to the page, has the kernel hold it, and forks | Reproduced, with a tracer that keeps the daemon's thread waiting there. **Open** |

In the last, the read gives the child a copy of its own new page, and the holder keeps the grandchild's. The look and the read cannot be one step. The daemon could hold the child's forks meanwhile,
but a child that is not paged asks nobody, and a paged one would wait for a read that its relatives can keep waiting. Stopping the child would interrupt its calls. Neither was built.

**Tests.** `test_mremap_moves_free_pages_and_parts_none_from_its_holder`, `test_a_mapping_grows_*` and `test_an_early_mapping_grows_beside_a_child_unless_it_is_held`, in `tests/programs/behaviour/test_held_pages_after_fork.py`.
`test_rare_holders.py` has the case without `kcmp`, and the race, which is expected to fail.
