# A child that attached after its run had ended lost what `set` gave

**Found by:** a model, reading [how runs are recorded](../run-records.md).

**Cause.** A child of `posix_spawn` holds its run only once it has attached. If its parent ends first, it founds the run again, with the terms in its environment.

**Fix.** The daemon remembers the last terms of the last 1,024 runs that ended, and admits such a child on those. It forgets them at a restart.

**Test.** `test_a_child_that_attaches_after_its_run_has_ended_has_the_terms_that_set_gave`, in `tests/faults/cache/test_run_terms.py`. It starts a program with the ended run's environment.
