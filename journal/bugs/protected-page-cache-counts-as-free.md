# A neighbour's protected page cache gets a program killed (open)

**Found by** a model, in 0.6.0.

**How it shows.** A slice of 96 MiB holds an idle program with 48 MiB of cached files, under `memory.min`. A paged job slowly fills 72 MiB beside it, and the kernel kills it.

**Cause,** read from the code and not confirmed. `MemoryBound::unreclaimable_bytes` takes all file pages below a cgroup for reclaimable. Donors use it too.

**Test,** expected to fail: `test_a_program_beside_cached_files_that_cannot_be_reclaimed` in `tests/faults/cache/test_cgroup_kills.py`.
