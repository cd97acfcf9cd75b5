# Threads that need two pages for one instruction never finish (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** 600 threads that copy between far pages, on a quota of 256 KiB, make no progress.

**Cause,** as read. The second fault queues behind every other thread's, and the first page is evicted meanwhile.

**No fix has been built.** The daemon could admit fewer threads at a time, or keep a thread's last pages until it moves on.

**Test,** expected to fail: `test_it_runs_as_in_linux[copy-256K]`, in `tests/programs/behaviour/test_demanding.py`.
