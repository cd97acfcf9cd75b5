# A cgroup's limit can kill a program instead of paging it

**Found by:** A model, testing 0.4.0.

**How it showed.** A program paged 300 MiB through a cgroup of 256. Another process there took 100 MiB of local memory at once, and both were killed.

**Cause.** The kernel cannot reclaim far pages, and does not wait for the daemon. Dirty pages leave at the link's pace, while local memory grows at the processor's.

**Still open.** No fix was built. A wider margin only moves the size of the jump. Making the program wait would need the daemon to set `memory.high` or to turn the killer off, in a cgroup that is not its own.

**Test.** `test_local_memory_that_jumps_in_a_cgroup_kills_nobody`, in `tests/faults/test_fence.py`.
