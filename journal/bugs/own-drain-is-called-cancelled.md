# `drain --cancel` claimed to end a drain that went on

**Found by** a model, by reading.

**How it showed.** A donor whose store could not be put back at its path drained itself. `drain --cancel` said that it took new copies again, and exited with 0.

**Cause.** The command ignored the state in the donor's answer.

**Fix.** It fails, and names the cause. That costs nothing.

**Test.** `test_that_drain_cannot_be_cancelled` in `tests/faults/stores/test_damage_in_use.py`.
