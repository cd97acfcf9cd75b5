# A neighbour's protected page cache gets a program killed

**Found by** a model, in 0.6.0.

**How it shows.** A slice of 96 MiB holds an idle program with 48 MiB of cached files, under `memory.min`. A paged job slowly fills 72 MiB beside it, and the kernel kills it.

**Cause,** in 0.6.0. `MemoryBound::unreclaimable_bytes` takes all file pages below a cgroup for reclaimable. Donors use it too.

**Fix.** Files that a child cgroup's `memory.min` protects count as used, for hosts and donors alike.

**Cost.** Each look at a cgroup of version 2 reads a file for each of its children.

**Tests.** `test_a_program_beside_cached_files_that_cannot_be_reclaimed`, in `tests/faults/cache/test_cgroup_kills.py`, on Linux 6.12 under QEMU, and `MemoryLimit.FilesThatAChildProtectsDo`.
