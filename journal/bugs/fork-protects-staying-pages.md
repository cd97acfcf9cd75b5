# In a cgroup, `fork` broke priority-inheriting and robust mutexes

**Found by** a model that tested 0.6.0.

**How it showed.** glibc aborted a parent whose threads contended for a far mutex. A shared robust mutex stayed locked after the death of an owner that had forked.

**Cause.** If the cgroup cannot hold two heaps, the daemon write-protects the parent's changed pages. That included those which are kept writable because the kernel writes there without waiting for a fault.

**Fix.** The parent lists those pages in the channel, and no others begin to stay until the daemon has answered. To repeat the futex call would not help at a death, nor once the kernel has handed the mutex over.

Our first list had 32 ranges, of which the last covered all the rest. Another model showed that a parent with 200 mutexes was then killed by its cgroup, so the list is now a bitmap.

**Cost.** Each fork reads 256 KiB of counts for every 256 MiB that has had such a page. It takes both the new library and the new daemon.

**Test.** `test_in_a_cgroup_the_kernel_can_still_write_to_a_contended_mutex`, in `tests/system/test_awkward_forks.py`.
