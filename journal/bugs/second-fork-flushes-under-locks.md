# A second `fork` sends all changed pages out, with its locks held and no time limit

**Found by** a model, in 0.6.0.

**How it shows.** A job with one child and 200 MiB of changed pages forks over a link of 1 Gbit/s. Another thread's `mmap` waits 3.4 s. If two of three donors die meanwhile, the `fork` has neither returned nor failed after 70 s.

**Cause,** read from the code. `freeze` makes the call `fork_tidy` under the process's mutex and the allocator's locks. That becomes `Calls::flush`, which has none of a fork's time limits.

**Fix.** The flush served only to share more blocks. A child gets [room of its own](../room-for-children.md) now, so it is gone. The daemon does nothing when an earlier library asks for it.

**Tests.**

- `test_other_threads_allocate_during_a_second_fork` in `tests/faults/sharing/test_room_after_forks.py`
- `test_a_second_fork_ends_though_no_donor_takes_pages` in `tests/faults/sharing/test_room_after_forks.py`
