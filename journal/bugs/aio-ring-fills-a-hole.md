# Under a seccomp filter, a program that refills its own hole was killed

**Found by** a model that tested [the fix for holes](attaching-maps-into-the-programs-hole.md).

**How it showed.** A small process unmaps a file of 12 KiB, allocates enough to become paged, and maps the file at the same address with `MAP_FIXED`. It is killed at its first eviction, as if it had pinned its pages.
That happened in 4 runs of 4. 0.6.0 passed 4 of 4, perhaps only because its mappings fall elsewhere. No data is wrong.

**Cause.** Without io_uring, an AIO request ties the userfaultfd. The kernel puts the AIO ring in the hole, and later reads the context's number from that address. So `io_submit` fails, and no changed page may leave.

**Fix.** Each process keeps a gap of just the ring's size from its start, and frees it at the moment that it makes the ring. The size follows from the number of possible processors, as in `ioctx_alloc`.
The ring is not passed to a child of `fork`, which so finds the same gap, and keeps it before its program runs on.

| Instead | Why not |
|---|---|
| Move the ring with `mremap` | A confined evictor would need that call. And a child makes its ring while its program runs, so it could move what the program had just mapped over the ring |
| Let a child unmap the ring that it has inherited | Built first. Linux 7.3 does not pass the ring on, as earlier kernels do, so the child unmapped its program's memory. The second test showed it |

**Cost.** Five more system calls at each process's start, and one mapping. Where `/sys/devices/system/cpu/possible` is hidden, the gap may be too small, and the kernel chooses as before. So it does if a thread of a child maps something in the instant between the two calls.

**Tests.** `test_its_holes_stay_empty_under_a_filter_too` in `tests/programs/behaviour/test_small_processes.py`, for a process and for its child. 0.7.0 fails both.
