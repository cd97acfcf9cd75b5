# A cache that grows in steps passes the machine's free memory

**Found by** a model, reading 0.6.0.

**How it showed.** Sixteen calls of `set-host --cache` took an empty cache to the size of the whole machine.

**Cause.** `Admission::revise_cache` compared only the step with the free memory, and an empty cache takes none.

**Fix.** It compares all that the cache has yet to fill.

**Test.** `test_it_does_not_grow_in_steps_beyond_the_machines_free_memory`, in `tests/faults/cache/test_live_settings.py`.
