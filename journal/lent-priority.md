# The daemon lends priority to an evictor that is starved in the kernel's locks

## The problem

Every changed page is [tested with `mbind`](held-pages.md#testing-always) before it leaves. That call waits for an RCU grace period, and then for each core's list of new pages.
It sleeps through both with a machine-wide mutex, which passes no priority on. So [a job that got no core stalled a reserved service](bugs/low-priority-job-stalls-a-reserved-service.md).

## Tests that need no such lock

We read the reclaim path of Linux 6.12, and listed where 7.3's memory code looks at a page's count of references. The figures are processor time for each page in a batch of 1,024, from one run on a busy machine with Linux 7.3.

| Test | µs | Verdict |
|---|--:|---|
| **`mbind`** | 4.0 | Kept |
| Hold the page, `MADV_FREE`, copy, let go, `MADV_PAGEOUT`, and keep what remains | 1.3, without the hold and the copy | Unsafe. It found a pipe's page, but it destroys each page that it clears, so the copy must come first. A holder that writes and lets go in between is noticed only if it marks the page dirty. Kernel TLS does not, by its source |
| Take 1,021 references in pipes, so that one more makes `UFFDIO_MOVE` refuse | 65 with `tee`, 179 without | It works: 1,022 were refused. But each evictor would need 1,024 of its user's pipe buffers, and calls that filters may forbid. By reading, a page in another core's list or in the swap cache would look held for as long as it stays there |
| After a `fork`, see whether a write copies the page | | Not built. The copy parts a held page from its holder |
| Let the daemon call `move_pages` | | It skips a page that is already on its node |

## Keeping the holder running

| Option | Verdict |
|---|---|
| Give every evictor an ordinary nice value | Not built. That counts only within a cgroup or session, so it does nothing for a low `CPUWeight` |
| Make every evictor a real-time thread | Not built. The program controls that thread's code, so any user could take a core |
| **Make it one for 200 µs, when it is seen starved in those locks** | Kept |

Once an order is 10 ms late, the daemon reads the state and the kernel stack of that process's evictors. One that is ready to run, and inside `lru_cache_disable`, gets the lowest real-time priority, and then its own policy back.
Waiters get it too, since the mutex is handed to them. While one waits for a grace period, so does any that [was preempted in the kernel](bugs/low-priority-job-stalls-a-reserved-service.md). Otherwise a job goes at its own pace. The daemon rests four times as long as it has looked and lent, up to 100 ms.

## Results

These are from before the loans for grace periods. A reserved service and the daemons share two cores of an emulated guest. Two scans and four busy programs share the third. Each figure is the service's longest access in one run of 25 s, on a busy machine.

| The scans | Linux | Without loans, s | With |
|---|---|--:|--:|
| `SCHED_IDLE` | 6.12 | 4.2 | 0.07 |
| `SCHED_IDLE` | 6.18 | 3.6, 3.9 | 0.35 |
| `nice -n 19` | 6.18 | 1.2 | 0.39, 0.79, 1.11 |
| Ordinary | | 0.46, 1.16 | 0.54 |

Beside niced scans, waits of over 0.2 s added up to 0.4-3.6 s, from 9. **On Linux 6.18 [the bug is still open](bugs/low-priority-job-stalls-a-reserved-service.md).** In three runs with loans, none of 150 samples
had the service's evictor waiting for the mutex, against 16 of 50 without. About 20 had it waiting for a core, and 12 for its own grace period. The guest also gave waits of up to 0.36 s before the busy programs began.

## Costs and limits

- A service still waits for each starved holder to be noticed: 10-20 ms by design, or 100 more on a host that was idle.
- What is left of a loan after the locks runs the evictor's own code, ahead of ordinary threads and outside its cgroup's quota. An assistant that starts just then has nice 0 until it ends.
- A daemon that is killed or stopped during a loan leaves the priority in place until it, or the next one, runs.
- A process with a finite `RLIMIT_RTTIME` gets no loan. A model found that one with a limit of 0 was killed for it. No test in the project shows that.
- Nothing is lent without `CAP_SYS_NICE`, in a cgroup of version 1 that has no real-time budget, or if the kernel shows no stacks. The test of memory that was mapped before attaching is no order, and gets no loan.
- It does not help against [a real-time thread](bugs/real-time-thread-stalls-writers.md), nor against an unpaged program that is starved in the same locks, or a program's own thread that delays the grace period.
