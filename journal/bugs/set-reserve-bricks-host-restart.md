# One `set` kept the host daemon from ever starting again

**Found by:** A model, testing 0.4.0.

**How it showed.** `set --reserve` took a user's run past `user-reserve-limit`. At the next restart the daemon exited, and every program on the host waited.

**Cause.** `set` skipped the user's limit. The restart applied it, as to a newcomer, and gave up for everybody.

**Fix.** `set` is an admission, with every check. A restart judges nothing. See [the design](../run-records.md).

**Test.** `test_set_keeps_to_the_users_limit` and `test_rules_for_newcomers_do_not_stop_a_restart`, in `tests/faults/cache/test_run_terms.py`.
