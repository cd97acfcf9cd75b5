# With a stuck log, a daemon that aborted stayed

**Found by:** A model.

**How it showed.** A record was overwritten by its backup while the log was a full pipe. The daemon neither served nor ended.

**Cause.** A failed check wrote its message first, with no limit on the time.

**Fix.** An alarm aborts it after a second.

**Test.** `test_a_daemon_aborts_while_its_log_is_stuck` in `tests/faults/hosts/test_unrelated_stalls.py`.
