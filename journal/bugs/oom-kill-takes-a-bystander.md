# When a paged program is killed for lack of memory, a bystander can be too (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A program leaks local memory while its threads miss, and the kernel rightly kills it. In 10 of 16 rounds, a `sleep` in the same cgroup was killed as well. Natively none was.

**Cause,** inferred from the kernel's log, which names the daemon's threads. `UFFDIO_COPY` charges the program's cgroup from the daemon, and holds the victim's address space meanwhile. So the first kill frees nothing, and the charge picks another victim.

**Fix.** Each evictor has a file of 128 KiB, its *ballast*, which is charged to the cgroup and is no part of the address space. It goes when that thread ends, so the daemon's call finds room, returns, and lets the rest go.
Bystanders were killed in 9 of 24 runs of four rounds without it, and in none of 32 with it. With three tests at once on three cores, it was 5 of 64.
The first reproduction had no such kill in 40 rounds.

**Cost.** 128 KiB for each paged process. A run with 150 small workers took 122 MiB of its cgroup, against 101.

**Still open.** It only makes the race rarer. And a process under a seccomp filter that is not farfence's, as in most containers, gets no ballast, since that filter might kill it for `memfd_create`. There it was 19 of 24 on those busy cores.
Nor does one whose `RLIMIT_NOFILE` is under 128, or whose `RLIMIT_FSIZE` is under 128 KiB.

**Tests,** in `tests/faults/cache/test_cgroup_kills.py`: `test_the_ballast_that_makes_that_rare_gives_way_to_low_limits`, and the expected failure `test_bystanders_of_a_program_that_leaks_local_memory`.
