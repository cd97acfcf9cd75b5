# A long `mremap` or `fork` holds up other threads' allocations (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** Over links of 1 Gbit/s, a thrashing job's `mremap` of 40 MiB took 2 to 3 s. [Among faults](../check-0.6-miss-path.md) it took longer still. The first `fork` of a service that fills over half of its two donors took 2.9 s, in a fleet that was 14% full. Each time, another thread's small `mmap` waited as long.

**Cause,** read from the code. Both hold the client's one mutex. `Mover` fetches, copies and writes back every page, 128 at a time. `Calls::begin_fork` [gives its locks up](fork-holds-up-allocations.md) while it waits for a repair, but not while `CloneRoom` moves copies, or until a dead donor is found silent.

**Fix.** A fork's moves now go on between its calls to the daemon, as its wait for repairs does, so it holds no lock meanwhile.

After 20 ms an `mremap` *lends* the mutex between its steps. It lets in `mmap`, `munmap`, `mprotect`, `madvise` and `brk` of up to 256 MiB, if they touch none of its ranges and the process has mappings to spare. Each waits for one step of 128 pages, and makes about 70 more system calls to try those mappings.

**Second fix.** `mprotect`, `mlock` and `MADV_POPULATE_*` had the same fault: at 250 Mbit/s, calls on 48 MiB held another thread's `mmap` for 1.8 to 2.9 s. They now work in steps of 1 MiB, and lend the mutex too.
An `mremap` or `mlock` of up to 4 MiB may borrow it. That needed a fifth hold, until a range that is held already took no second slot. A `fork` that finds the mutex lent gives `malloc`'s locks up while it waits.

Another model then showed that a second long `mprotect` borrowed the mutex and kept it. It now waits its turn.

**Third fix.** `mprotect` [no longer writes long runs of pages back](../habits.md#sealing). The tests' programs now ask for that with `MADV_PAGEOUT`.

**Left.** A step lets in about one call, so with 48 threads that model saw each wait over a second at 250 Mbit/s. A small `mremap` with its `mmap`s and `munmap` took 1.2 s there in 2 of 20 runs on busy cores.
A larger `mremap` or `mlock`, an `mprotect` that must write back over 4 MiB, `fork`, and the library's calls still wait for the whole call. All do if a move's destination is partly unmapped and partly in use, or while its pages are copied out to local memory.
Two long moves that both lend would need more holds than the channel has, and a daemon of 0.6.0 would not honour further ones.

**Tests,** in `tests/faults/calls/test_stalls_in_long_calls.py`:

- `test_other_threads_allocate_while_a_fork_moves_copies`
- `test_other_threads_allocate_during_an_mremap`, beside `OneStep.OtherCallsGoOnBesideALongMremap`
- `test_small_mremaps_end_during_a_large_one`, and `test_a_small_mremap_overtakes_a_large_one`, which may fail
- `test_other_threads_allocate_beside_two_long_mprotects`
- `test_other_threads_allocate_while_a_call_sends_or_fetches_many_pages`
- `test_a_middling_mremap_overtakes_a_large_one`, which is expected to fail
