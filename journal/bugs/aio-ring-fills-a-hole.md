# Under a seccomp filter, a program that refills its own hole can be killed (open)

**Found by** a model that tested [the fix for holes](attaching-maps-into-the-programs-hole.md).

**How it shows.** A small process unmaps a file of 12 KiB, allocates enough to become paged, and maps the file at the same address with `MAP_FIXED`. It is killed at its first eviction, as if it had pinned its pages.
That happened in 4 runs of 4. 0.6.0 passed 4 of 4, perhaps only because its mappings fall elsewhere. No data is wrong.

**Cause.** Without io_uring, an AIO request ties the userfaultfd. The kernel puts the AIO ring in the hole, and later reads the context's number from that address. So `io_submit` fails, and no changed page may leave.

**Not fixed.** These ways were only considered.

| Way | Why not yet |
|---|---|
| Keep a place for it from the start | The place must have just the ring's size, which depends on the number of possible processors. A child of `fork` needs another |
| Move the ring with `mremap` | The likeliest cure. But a confined evictor may not make that call, nor need a program's filter allow it |

**Test,** expected to fail: `test_its_holes_stay_empty_under_a_filter_too` in `tests/programs/behaviour/test_small_processes.py`.
