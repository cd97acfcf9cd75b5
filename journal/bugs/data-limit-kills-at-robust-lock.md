# The first robust lock killed a program that had a limit on its data

**Found by:** A model, testing the clients.

**How it showed.** Under `ulimit -d` of 200 MiB, with about 1 MiB in use, locking a robust mutex on the heap ended the program with "cannot keep a robust mutex in memory".

**Cause.** The counts of [pages that must stay](../robust-mutexes.md) were one mapping of 256 MiB, made at first use. It took no memory, but `RLIMIT_DATA` counts its whole size.

**Fix.** They are mapped in tables of 256 KiB, one for each 256 MiB of far addresses that has such a page. A program within 256 KiB of its limit can still be ended so.

**Test.** `test_a_robust_mutex_under_a_limit_on_data` in `tests/programs/behaviour/test_staged.py`.
