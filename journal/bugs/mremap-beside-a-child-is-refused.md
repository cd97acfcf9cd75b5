# `mremap` beside a child can fail with `EBUSY` (open beside stopped children)

**Found by** a model that compared [the fix of a lost read](mremap-after-fork-loses-a-read.md) with 0.6.1, under which both cases below worked.

**How it shows.** The call fails after two seconds or more, and changes nothing. `realloc` then copies, but Python's `mmap.resize` raises.

- Several children are stopped, and their copies do not fit the memory cgroup. Four that shared 32 MiB in a cgroup of 128 were enough.
- The mapping was made while the process was small, and a child has moved it or made it inaccessible.

**Cause.** A changed page moves only once no child maps it, since only then can the daemon tell whether the kernel holds it. A stopped child's copies cannot leave to make room, and a page that a child has hidden cannot be read there.
To move it regardless would bring the lost read back.

**Fix** of the second case. The kernel's own `mremap` grows such a mapping, after the same wait. It keeps the pages whole, and the mapping [stays local](small-processes-heap-stays-local.md).

**The first case** is far memory, for which we read that way through and did not build it. Each run of pages would become a mapping with its old stripe's userfaultfd, whose sleepers the daemon would not wake.
The daemon would also have to learn that the pages are shared at their new addresses, through restarts too, or their eviction would part them from their holders.

**Tests.** `test_it_grows_too_if_the_child_cannot_read_it` and `test_a_mapping_grows_beside_stopped_children_in_a_full_cgroup`, in `tests/programs/behaviour/test_held_pages_after_fork.py`. The second is expected to fail.
