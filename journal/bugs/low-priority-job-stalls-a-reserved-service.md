# A job of low priority stalls a reserved service for seconds (partly open)

**Found by** a model that tested [the test of every changed page](../held-pages.md#testing-always). 0.6.0 made that test only on some hosts.

**How it showed.** Two scans ran under `chrt --idle` or `nice -n 19`, on a core with four busy programs. A reserved service on other cores waited 1-5 s for an access, in QEMU. No data was wrong.

**Cause.** A job's evictor slept in `mbind` with a machine-wide lock, and got no core on which to release it. The service's evictor waited for that lock.

**Mended in part.** The host daemon [lends such a thread priority](../lent-priority.md). That page has the costs and the limits.

**A second cause.** Debian's 6.18 preempts kernel code, and its 6.12 does not. A starved thread can then lose its core while it reads under RCU, and `mbind`'s grace period waits for it. Neither kernel has `CONFIG_RCU_BOOST`.
Mostly that thread was a job's evictor, which had just released a page table's lock. So while an evictor with a late order waits for a grace period, the daemon now also lends priority to those that were preempted in the kernel.

| Linux 6.18 in QEMU, with the test's jobs | Rounds of 80 in which the writer's evictor waited for 1.5 s |
|---|--:|
| Before | 25 |
| Before, with `preempt=voluntary` | 0 |
| Our first version, which looked for `_sys_` in the stack. `mbind` has no such frame there | 20 |
| With the further loans | 3 |

**Cost.** More loans on a host whose cores are busy, within the same fifth of one core.

**What is left.** In those three rounds a job's own thread had been preempted in a page fault. Any starved program can do that, paged or not. We lend such threads nothing, since a program can see and change its threads' policy, and has any number of them.

**Tests.** `test_pages_leave_beside_jobs_that_get_no_core` in `tests/programs/behaviour/test_kernels.py`, where the writer waited for over 12 s without the fix, on Linux 6.18. It is expected to fail there, and must pass on 6.12. Beside it are `test_no_starved_evictor_holds_up_the_grace_period_that_a_writer_waits_for`, for the second cause, and `test_a_new_daemon_takes_back_the_priority_that_the_last_one_lent`.
