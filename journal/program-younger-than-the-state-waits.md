# A program that a restored state lacks waits for ever (open)

**Found** by a model, checking [the fix for restored states](restored-state-and-identity.md). `state-dir` and `identity-dir` are restored from one backup, and the later state is deleted. A program that began after the backup then waits at its next miss, until it is killed.

**Cause.** Its key and versions were only in the deleted record, so its pages cannot be read again. The daemon finds programs by their records, and never learns of this one.

**Considered, and not built.** Refusing to start while a process maps this boot's channel and has no record: a process that was attaching when the daemon died looks the same, and any user could keep every other's programs waiting.
Killing such a process has the same doubt, and would turn a wait after an operator's mistake into a possible kill after an ordinary crash.

**Test.** `test_a_program_that_a_restored_state_lacks_is_not_left_waiting` in `tests/faults/test_lookalikes.py`, which is expected to fail.
