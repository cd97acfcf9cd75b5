# `--check-config` passed a cache that was too small for a detached service

**Found by:** a model, testing [runs' records](../run-records.md).

**How it showed.** A detached service held a configured reservation, and a namesake had its own. The check passed a cache with room for only one.

**Cause.** The check's runs hold no pages, so the detached one seemed spent, and the namesake's own reservation dropped out of the sum.

**Fix.** In the check, whoever has a configured reservation keeps it.

**Test.** `test_the_check_leaves_a_configured_reservation_with_a_service_that_has_detached`, in `tests/faults/cache/test_run_terms.py`.
