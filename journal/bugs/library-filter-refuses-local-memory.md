# The library's filter refused calls on local memory (open)

**Found by** a model, testing 0.4.0. A program mapped over 22 TiB, as sparse shards of LMDB can. `madvise` on its own file then failed with `EPERM`, and so did `pthread_create`.

**Cause.** The filter guards a window of 1 TiB, in which every arena lies. Only the arena's 256 GiB are reserved, so the kernel puts other mappings in the rest.
A run is not affected, since it serves such a call and does not refuse it.

**Tried, and undone.** The process reserved the whole window. That did nothing for a program that it starts, which inherits the filter but no reservation.
And it caused two bugs that far more programs meet: [gcore-writes-768-gib.md](gcore-writes-768-gib.md) and [window-breaks-address-limit.md](window-breaks-address-limit.md).
A test's bound on virtual size had been raised from 300 to 1,068 GiB to let it pass, and is 300 again.

**Other ideas.** Guarding only the arena would leave a started program a hole of 256 GiB, and would need a new filter after each `exec`. Dropping the filter would turn this error into stale bytes.
`farfence run --heap local` avoids it.

**Tests.** `test_a_library_program_may_map_tens_of_terabytes` and `test_so_may_a_program_that_it_starts`, both expected to fail.
