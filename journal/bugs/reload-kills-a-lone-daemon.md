# With `no-successor`, a reload killed the daemon

**Found** by a model. The unit's `kill -USR2` ended it, with no word in the log.

**Cause.** Only a supervisor blocked that signal.

**Fix.** Every process of a host blocks it. A daemon with no supervisor says that it is not replaced.

**Cost.** One more thread in such a daemon. `systemctl reload` still reports success there.

**Test.** `test_a_reload_does_not_kill_a_daemon_that_has_no_successor` in `tests/faults/hosts/test_supervision.py`.
