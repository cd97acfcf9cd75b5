# An inline `mmap` gives local memory, with no warning (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** The memory is outside every quota.

**Cause,** as read. The filter traps an `mmap` only if it is fixed inside the window. The loader makes such calls before any handler exists.

**No fix has been built.** A filter could tell the loader only by its address, and under `ulimit -s unlimited` that lies below the executable's. A trap would also kill
any program that maps inline with `SIGSYS` [really blocked](inline-call-blocked.md), which now runs rightly. `top` now shows such memory for each run, as the difference between its processes' anonymous memory and their partitions. Nothing bounds it.

**Test,** expected to fail: `test_it_runs_as_in_linux[inline-16M]`, in `tests/programs/behaviour/test_demanding.py`.
