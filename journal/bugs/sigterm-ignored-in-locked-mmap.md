# `mmap` with `MAP_LOCKED` ignored `SIGTERM` while the daemon was away

**Found by** a model, testing signals.

**How it showed.** The host daemon was killed, and a program mapped locked memory on room that was committed already. It waited in a page fault, and only `SIGKILL` ended it.

**Cause.** The call locks its pages under the mutex, which blocks signals. `mlock` and `mremap` let requests to end in first, but `mmap` did so only over a local mapping.

**Fix.** A locked `mmap` lets them in too.

**Test.** `test_inside_a_locked_mmap` in `tests/system/test_ending_while_waiting.py`.
