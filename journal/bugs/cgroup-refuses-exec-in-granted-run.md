# A granted reservation was checked again at every `exec`

**Found by:** A model, testing 0.4.0.

**How it showed.** A reserved run could start no program in a small cgroup, and none at all once its own limit had fallen.

**Cause.** Every attach compared the run's reservation with the attaching process's cgroup.

**Fix.** Only an opening and a `set` are judged. See [the design](../run-records.md).

**Test.** `test_a_cgroup_refuses_no_program_of_an_admitted_run`, in `tests/faults/cache/test_run_terms.py`.
