# Two daemons could share a `state-dir`

**Found** by a model, testing 0.4.0. The second took over the first one's programs, which then read wrong bytes, got `SIGBUS` or hung.

**Cause.** Only `identity-dir` was locked, and the state did not say whose it was.

**Fix.** Both directories are locked, and the state has the public half of its key. Another key is refused, also by `--check-config`.

**Cost.** None.

**Tests.** `test_a_state_is_for_one_daemon_and_one_identity` in `tests/faults/hosts/test_identity.py`.
