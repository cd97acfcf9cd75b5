# A cgroup's limit can kill a program instead of paging it (partly open)

**Found by:** A model, testing 0.4.0.

**How it showed.** A program paged 300 MiB through a cgroup of 256. Another process there took 100 MiB of local memory at once, and both were killed.

**Cause.** The kernel cannot reclaim far pages, and does not wait for the daemon. Dirty pages leave at the link's pace, while local memory grows at the processor's.

**Tried.** The killer was turned off by hand (`memory.oom_control`, version 1), so that the newcomer would wait for pages to leave. Nobody was killed, but it hung: after 15 s the cgroup was still at its limit,
and the job still held 88 of its 96 MiB. The likely cause is that the evictor is in the cgroup too, and needs memory there to send a page.

**Fix, for small cgroups.** With the defaults, a tool of 96 MiB that started beside a service of 400 in a cgroup of 256 got one of them killed. A run that has no `--limit`, and does not fit anyway, now leaves more free:
as much as it is too large, up to half of what it has not reserved, and until 256 MiB are free. From 2 GiB up the margin was that large already. `test_slack_in_cgroups.py` has the case.

The first attempt kept half of all unclaimed room free, whatever the runs' sizes. Eight of 80 tests then failed, most of them because a program that fits its cgroup was paged: one of 190 MiB in 256 got only 116. That service is no worse a neighbour than it would be unpaged, so it now gives up nothing.

Pressure notices from the kernel were not built. They come only once the cgroup is at its limit, and pages would still leave at the link's pace.

**Still open.** A wider margin only moves the size of the jump. The daemon also learns a run's size only once a second.

**Also tried,** once each, under version 2 on Linux 6.12 in an emulated machine. Beside a job of over 90 MiB in a cgroup of 128, a newcomer took 64. The cgroup killed twice. With `memory.high` set by hand to 120 MiB it killed nobody, and the job came down to 49 MiB, but the newcomer took 50 s.
The likely cause is that the kernel throttles the evictor as well. It was not built, since the cgroup is not the daemon's to change, and version 1 has no such setting.

**Tried again,** once each, in the same kind of machine, beside a job of 28 MiB in a cgroup of 48. A newcomer that took 28 got both killed. With `memory.high` at 44 MiB it took 43 s, and with swap 21 s, and nobody was killed. The machine was very busy, so only the kills count.
So the kill can be avoided only if the kernel can make the newcomer wait, or take pages by itself.

**Letting the kernel take clean pages** with `MADV_FREE` was tried in a small program, without farfence, under version 1. It freed 96 MiB lazily in a cgroup of 128, and a jump of 64 then killed nobody.
But reading a file of 256 MiB there took all 96, unless each page was touched again for every MiB that was read. The kernel takes such pages as readily as cached files, so any scan of a file would empty a reservation. And dirty pages, as in the test, would still leave at the link's pace. It was not built.

**Test.** `test_local_memory_that_jumps_in_a_cgroup_kills_nobody`, in `tests/faults/cache/test_fence.py`.
