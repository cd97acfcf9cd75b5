# A cgroup counted a configured reservation twice

**Found by:** a model, testing [the fix that adds up a cgroup's reservations](reservation-beyond-cgroup-is-granted.md), which caused it.

**How it showed.** A service could not be restarted in its cgroup while a child of its last run lingered there.

**Cause.** The reservation counted for the old run and for the new one, which was about to take it over.

**Fix.** The run that is about to give it up is left out of the sum.

**Test.** `test_a_cgroup_that_holds_it_once_admits_the_run_that_takes_it_over`, in `tests/faults/cache/test_run_terms.py`.
