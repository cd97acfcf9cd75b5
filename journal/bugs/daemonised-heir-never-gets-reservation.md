# A service that had detached never got its configured reservation

**Found by:** a model, testing [the fix for restarted services](restarted-service-misses-configured-reservation.md). 0.4.0 had it too.

**How it showed.** A service started just before its last instance stopped, and its first process ended. It ran without the reservation, which stood empty.

**Cause.** It counted as spent, and no spent run could be an heir. Without the reservation it could not grow enough to count otherwise.

**Fix.** If all the runs of the name are spent, the one that holds most gets it. It must hold twice what a spent holder does, so that two do not trade it back and forth.

**Test.** `test_it_passes_to_a_small_service_that_has_detached_when_its_holder_ends`, in `tests/faults/cache/test_run_terms.py`.
