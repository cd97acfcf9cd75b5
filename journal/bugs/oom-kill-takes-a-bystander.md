# When a paged program is killed for lack of memory, a bystander can be too (open)

**Found by** a model, in 0.6.0.

**How it shows.** A program leaks local memory while its threads miss, and the kernel rightly kills it. In 10 of 16 rounds, a `sleep` in the same cgroup was killed as well. Natively none was.

**Cause,** inferred from the kernel's log, which names the daemon's threads. `UFFDIO_COPY` charges the program's cgroup from the daemon, and holds the victim's address space meanwhile. So the first kill frees nothing, and the charge picks another victim.

**Tried, and set aside.** Each evictor got a file of 128 KiB, which is charged to the cgroup and is no part of the address space. It goes when that thread ends, so the daemon's call finds room, returns, and lets the rest go.
Bystanders were killed in 9 of 24 runs without it, and in none of 32 with it. It only makes the race rare, and it would run in every program, so it waits until somebody has tried to break it. Commit 9e684b7d has it.

**Test,** expected to fail: `test_bystanders_of_a_program_that_leaks_local_memory` in `tests/faults/cache/test_cgroup_kills.py`.
