# A run whose only process called `exec` during an outage was forgotten

**Found by:** A model, testing 0.4.0.

**How it showed.** The new program was admitted afresh, with the terms from before a `set`, and was refused.

**Cause.** A run's terms were kept only in its partitions' records, and `exec` ends a partition.

**Fix.** A run has its own record, which names the processes that hold it. See [the design](../run-records.md).

**Test.** `test_a_run_keeps_its_terms_through_an_exec_while_the_daemon_is_away` and `test_a_run_that_has_not_attached_keeps_its_reservation_through_a_restart`, in `tests/faults/cache/test_run_terms.py`.
