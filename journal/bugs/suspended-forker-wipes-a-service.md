# Suspending a job that had just forked emptied a service's cache

**Found by:** A model, testing 0.4.0.

**How it showed.** A job of 60 MiB forked four idle workers and was stopped. A service fell from 100 MiB to 0.1, while three quarters of the cache stood empty.

**Cause.** Each child was charged for all its inherited pages, and neighbours make up for whatever a stalled process is charged.

**Fix.** A child is charged only for frames that were free. The rest is its [debt](../debts.md), for which nobody makes up. The service keeps its 100 MiB.

**Test.** `test_a_job_that_is_suspended_after_forking_takes_nothing_from_a_service`, in `tests/faults/cache/test_fence.py`.
