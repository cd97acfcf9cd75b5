# A reservation that nobody had judged took another's at a restart

**Found by:** a model, testing [runs' records](../run-records.md).

**How it showed.** A run had a configured reservation of 16 MiB, in place of its `--reserve 120M`. The operator removed that from the settings and restarted the daemon. The run got 120 MiB, past its user's limit, and an older service lost its own.

**Cause.** Admission skips the `--reserve` that a configured reservation replaces, but the record kept it, and a restart judges nothing.

**Fix.** The record keeps no more of it than the configured reservation.

**Test.** `test_a_run_that_loses_its_configured_reservation_gets_no_larger_one_of_its_own`, in `tests/faults/cache/test_run_terms.py`.
