# A stopped run keeps the next from its fair share (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A run that has the whole cache is stopped, as by Ctrl-Z. The next run of the same class gets an eighth of the little that it uses, however much memory the host has free. For jobs, status shows no problem. A service starves beside a stopped job too, if their cgroup or host has nothing to spare.

**Cause,** in 0.6.0. A stopped process cannot evict, so its pages can only be moved beside the cache. `Ledger::holdups` and `displace_stopped_jobs` do that only to a job, and only for an unreserved service.

**Fix.** Any stopped run makes way for any run that is short of its quota, if the host has the memory. A service loses only what its quota has. `CACHE_HELD` shows for jobs too.

**Cost.** A stopped run's pages stay in memory beside the cache in more cases.

**Still open.** If the host or the cgroup has nothing to spare, the next run still starves. Only a thread of the stopped process can remove its pages, so the daemon would have to continue or kill it.

**Tried,** from a test: the stopped job's evictor alone was continued, by `PTRACE_SEIZE` and `PTRACE_CONT`. The program's own threads stayed stopped, and the service went from 0.1 MiB to 14, 19 and 27 of its 32 within 8 s.
But `strace` could not attach to that thread meanwhile, and a stopped program is often about to be debugged. Each assistant that the evictor started was born stopped, up to six of them. It was not built: the daemon would have to trace those too, and let go for any debugger.

**Tests.** `test_a_run_gets_its_share_beside_a_stopped_one_of_its_own_class`, in `tests/faults/cache/test_fair_shares.py`. The expected failure is `test_a_service_gets_its_share_beside_a_stopped_job_with_no_memory_to_spare`, in `tests/faults/cache/test_reservations_in_cgroups.py`.
