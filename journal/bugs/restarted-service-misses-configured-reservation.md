# A restarted service ran without its configured reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** A service that started while its last run was still ending, or while a child of that run lingered, had no reservation for its whole life.

**Cause.** The reservation was given only at a run's opening, and only if it was vacant at that instant.

**Fix.** It passes to the oldest namesake when its holder ends or is spent, with its frames in escrow. See [the design](../run-records.md).

**Test.** `test_it_passes_to_a_namesake_when_its_holder_ends`, `test_a_lingering_child_of_the_last_run_does_not_keep_it` and `test_a_service_that_has_detached_keeps_it_from_a_namesake`, in `tests/faults/cache/test_run_terms.py`.
