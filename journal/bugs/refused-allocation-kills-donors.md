# An allocation that was refused got donors killed

**Found** by a model that tested [memory taken at the grant](granted-memory-is-not-backed.md). Sixteen donors shared a cgroup, a program asked for more than it held, and the kernel killed up to three of them.

**Cause.** Each donor saw the same free memory and took 4 MiB of it. Together that was more than the 16 MiB that they leave free.

**Fix.** At first a donor took a 256th of what was free, or 64 KiB if that was more, and then looked again. That only narrowed the race: donors that stalled between a look and a step, while others took a GiB, were still killed.
Under a cgroup's limit every step is now 64 KiB, so 256 of them fit in what is left free. A lock between donors was rejected on paper, since a stopped donor would hold up the rest.

**Cost.** Under such a limit, a first `mmap` of 1 GiB on two donors took 3.5 to 5.0 s, against 1.2 to 1.8 s before (three runs each, on crowded cores).

**Tests.** `test_a_refused_allocation_kills_no_donor_of_a_shared_cgroup` and `test_donors_that_stall_while_their_cgroup_fills_are_not_killed`, in `tests/faults/stores/test_competing_for_memory.py`. In the second, `strace` makes the stall.
