# `set --reserve` can report success in a nearly full cgroup

**Found by** a model, when `test_a_run_starts_programs_while_a_set_waits_and_fails` failed once on a busy machine.

**How it showed.** A shell in a cgroup of 256 MiB keeps starting programs, and `set` raises its reservation to 48 MiB. With 198 MiB of local memory there, that should fail, but it reported success in 12 of 48 runs.

**Cause.** Version 1 of cgroups shows a process that is ending in the top cgroup. The daemon then took its run for one that is only partly in the cgroup, and judged each process apart.
None of them owned the reservation, so the cgroup was never asked for it. The same mistake made any run lose its place among the cgroup's reservations whenever a child ended.

Wrong guesses were that the cache and the cgroups are asked at different moments, and that the cgroup had memory to spare.

**Fix.** A process whose threads are all exiting has no say in where its run is. A reservation is judged by a fresh look at each of the run's cgroups, and waits until a new daemon has surveyed them.

**Test.** `test_a_set_is_judged_by_the_cgroup_of_a_run_whose_programs_keep_ending`, in `tests/faults/cache/test_run_terms.py`, failed in 6 of 9 runs without the fix. The first test has its cgroup of 256 MiB back.
