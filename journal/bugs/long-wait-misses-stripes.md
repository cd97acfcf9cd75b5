# `LONG_WAIT` missed a sleeping thread of a large process

**Found by:** A model, by reading.

**How it showed.** A thread that was never woken left status ok, in a process of 320 MiB.

**Cause.** Only the first userfaultfd was asked for its sleepers.

**Fix.** All are asked while any thread has an access on record.

**Cost.** Up to 32 reads in `/proc` for a faulting process, twice a second.

**Tests.** `test_status_is_not_ok_while_one_thread_is_never_woken`, in `tests/faults/reports/test_long_waits.py`.
