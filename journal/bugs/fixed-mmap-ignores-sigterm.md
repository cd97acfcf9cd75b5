# `SIGTERM` did not end a fixed `mmap` that waited for the daemon

**Found by:** A model, testing the changes in [holds](../holds.md). No release has the bug.

**How it showed.** With the daemon away, a program mapped anonymous memory over a file among its far pages. Only `SIGKILL` ended it.

**Cause.** The new pages are moved into place with `mremap`, where the kernel waits for the daemon. The thread had every signal blocked.

**Fix.** An `mmap` over local pages lets in the unhandled requests to end, as `mremap` and `mlock` do.

**Cost.** A few short system calls for such an `mmap`.

**Test.** `test_inside_a_fixed_mmap_over_a_local_mapping`, in `tests/system/test_ending_while_waiting.py`.
