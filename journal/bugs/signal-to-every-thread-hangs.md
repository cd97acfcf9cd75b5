# A program that signals every listed thread waits for ever (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** libcap's `libpsx` does so.

**Cause,** as read. The evictor is listed in `/proc`, and blocks every signal.

**No fix has been built.** The evictor would have to be a process of its own that shares the memory.

**Test,** expected to fail: `test_it_runs_as_in_linux[signal-16M]`, in `tests/programs/behaviour/test_demanding.py`.
