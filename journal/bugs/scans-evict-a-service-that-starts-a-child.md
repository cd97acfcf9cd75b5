# Scans pushed out a service as soon as it started a child

**Found by:** A model, testing 0.4.0.

**How it showed.** An unreserved service beside four scans fell from 100% hits to 32% when it ran `sleep 5 &`, if it had once detached by `fork` or the daemon had been restarted.

**Cause.** A process that joined with resident pages could claim only twice what it had faulted in since, for life, whenever it had a relative. That is meant to keep a child's copies from counting twice.

**Fix.** A process that is taken over has no such cap. A child loses it when its parent goes, or when it is the last of its run. The service keeps 100% in both histories.

**Not chosen.** Applying the cap only within a run would let idle children multiply the run's claim against its neighbours.

**Test.** `test_scans_take_nothing_from_a_service_that_starts_a_child`, in `tests/faults/cache/test_fence.py`.
