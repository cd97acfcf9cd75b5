# A restart gave a configured reservation to a namesake

**Found by:** A model, testing 0.4.0.

**How it showed.** With two runs of one name, the later one had the reservation after a restart. If the holder had also passed `--reserve`, the daemon did not start.

**Cause.** Nothing recorded the holder. Runs were reopened in the directory's order.

**Fix.** The run's record says that it has the configured reservation, and such runs are reopened first. See [the design](../run-records.md).

**Test.** `test_a_configured_reservation_stays_with_its_holder`, in `tests/faults/cache/test_run_terms.py`.
