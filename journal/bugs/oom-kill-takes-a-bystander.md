# When a paged program is killed for lack of memory, a bystander can be too (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A program leaks local memory while its threads miss, and the kernel rightly kills it. In 10 of 16 rounds, a `sleep` in the same cgroup was killed as well. Natively none was.

**Cause,** inferred from the kernel's log, which names the daemon's threads. `UFFDIO_COPY` charges the program's cgroup from the daemon, and holds the victim's address space meanwhile. So the first kill frees nothing, and the charge picks another victim.

**Fix.** Each evictor has a file of 128 KiB, its *ballast*, which is charged to the cgroup and is no part of the address space. It goes when that thread ends, so the daemon's call finds room, returns, and lets the rest go.
Bystanders were killed in 9 of 24 runs of four rounds without it, and in none of 32 with it. With three tests at once on three cores, it was 5 of 64.
The first reproduction had no such kill in 40 rounds.

**Cost.** 128 KiB for each paged process. A run with 150 small workers took 122 MiB of its cgroup, against 101.

**Second fix.** A process under a seccomp filter that is not farfence's, as in most containers, got no ballast, since that filter might kill it for `memfd_create`. There it was 19 of 24 on those busy cores.
Now the daemon makes the file, and sends it with its last answer. The evictor only writes to it, which it must be allowed anyway. An older library ignores it.
Under a filter, on a machine with a load of over 100, bystanders were killed in 12 of 12 runs of 0.7.0, and now in 1 of 28.

**Still open.** It only makes the race rarer. As we understand the kernel, it stops waiting for a victim once that one's last thread has begun to exit, which can be before the evictor has closed its files.
We found no way for the daemon's call to fail where it would kill. To keep a victim in sight, one of its threads would have to outlast `SIGKILL`.
A process whose `RLIMIT_NOFILE` is under 128, or whose `RLIMIT_FSIZE` is under 128 KiB, has no ballast.

**Tests,** in `tests/faults/cache/test_cgroup_kills.py`: `test_a_program_under_a_seccomp_filter_has_ballast_too`, `test_the_ballast_that_makes_that_rare_gives_way_to_low_limits`, and the expected failure `test_bystanders_of_a_program_that_leaks_local_memory`.
