# A long `mremap` or `fork` holds up other threads' allocations (open)

**Found by** a model, in 0.6.0.

**How it shows.** Over links of 1 Gbit/s, a thrashing job's `mremap` of 40 MiB took 2 to 3 s. [Among faults](../check-0.6-miss-path.md) it took longer still. The first `fork` of a service that fills over half of its two donors took 2.9 s, in a fleet that was 14% full. Each time, another thread's small `mmap` waited as long.

**Cause,** read from the code and not confirmed. Both hold the client's one mutex. `Mover` fetches, copies and writes back every page, 128 at a time. `Calls::begin_fork` [gives its locks up](fork-holds-up-allocations.md) while it waits for a repair, but not while `CloneRoom` moves copies, or until a dead donor is found silent.

**Tests,** expected to fail:

- `test_other_threads_allocate_while_a_fork_moves_copies` in `tests/faults/calls/test_stalls_in_long_calls.py`
- `test_other_threads_allocate_during_an_mremap` in `tests/faults/calls/test_stalls_in_long_calls.py`
