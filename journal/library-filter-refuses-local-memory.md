# The library's filter refused calls on local memory (partly open)

**Found by** a model, testing 0.4.0. A program mapped over 22 TiB, as sparse shards of LMDB can. `madvise` on its own file then failed with `EPERM`, and so did `pthread_create`.

**Cause.** The filter guards a window of 1 TiB, in which every arena lies. Only the arena's 256 GiB were reserved, so the kernel put other mappings in the rest.
A run is not affected, since it serves such a call and does not refuse it.

**Fix.** With the library alone, a process reserves the whole window, and the page below it. Under `ulimit -v` it does not, as that would spend the program's allowance.

**Cost.** Its virtual size is 1 TiB where it was 256 GiB, and the test of that size was changed to match. It takes no memory.

**Still open.** A program that it starts inherits the filter, but no reservation, and runs none of our code. Guarding only the arena would leave that program a hole of 256 GiB, and would need
a new filter after each `exec`. Dropping the filter would turn this error into stale bytes. `farfence run --heap local` avoids it.

**Tests.** `test_a_library_program_may_map_tens_of_terabytes`, and, expected to fail, `test_so_may_a_program_that_it_starts`.
