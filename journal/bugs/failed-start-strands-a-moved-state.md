# After a failed start, a moved `state-dir` could not be moved back

**Found by** a model that tested 0.6.0. It stopped the daemon in order and moved the state to a tmpfs that was too small. After that start had failed, the state was refused in its old place as a copy made in use, and the programs could only be killed.

**Cause.** A start marks the state as in use, and only an orderly stop cleared the mark.

**Fix.** A start that fails clears it too.

**Test.** `test_a_state_can_be_moved_back_after_a_start_that_failed`, which fails on 0.6.0.
