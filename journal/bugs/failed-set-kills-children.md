# A failed `set` ended the run's new programs

**Found by:** A model, testing 0.4.0.

**How it showed.** While `set --reserve` waited for a stopped neighbour, every `exec` in the run stood still. When it failed, about half of them ended with status 126.

**Cause.** Each attach waited for the run's pending reservation, and was handed its refusal.

**Fix.** A process that bears an admitted run's token just joins.

**Test.** `test_a_run_starts_programs_while_a_set_waits_and_fails`, in `tests/faults/cache/test_run_terms.py`.

The first version of the test only looked for a death, and passed on 0.4.0, because the `set` happened to see the refusal first. It now also requires that the programs do not wait.

**The first reproduction's premise is gone.** A reservation beside a stopped neighbour is now granted from the host's spare memory, so its `set` no longer fails. The test above replaces it, with a cgroup that has none to spare.
A model that did not write the fix compared the two. The test makes one `set` where the script made four, but is stricter: it fails if a program merely waits.
