# `mremap` beside a child can fail with `EBUSY` (open)

**Found by** a model that compared [the fix of a lost read](mremap-after-fork-loses-a-read.md) with 0.6.1, under which both cases below worked.

**How it shows.** The call fails after two seconds or more, and changes nothing. `realloc` then copies, but Python's `mmap.resize` raises.

- Several children are stopped, and their copies do not fit the memory cgroup. Four that shared 32 MiB in a cgroup of 128 were enough.
- The mapping was made while the process was small, and a child has moved it or made it inaccessible.

**Cause.** A changed page moves only once no child maps it, since only then can the daemon tell whether the kernel holds it. A stopped child's copies cannot leave to make room, and a page that a child has hidden cannot be read there.
To move it regardless would bring the lost read back.

**A way to fix it.** Move such pages with the kernel's own `mremap`, which keeps them whole, and accept the extra mappings in these rare cases.

**Test.** `test_it_grows_too_if_the_child_cannot_read_it`, in `tests/programs/behaviour/test_held_pages_after_fork.py`. The first case has none.
