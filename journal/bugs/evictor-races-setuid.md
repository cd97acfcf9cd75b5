# The evictor stayed root if `setuid` came while it looked

**Found by** a model, testing the fixes that followed 0.4.0. strace's delay stood for a preemption.

**Cause.** It read the ids, and then asked for the capabilities. So it saw root without capabilities, gave up `CAP_SETUID`, and could never follow again.

**Fix.** Both come from one reading of the status file. The kernel does not fill that in one step either, so a change counts only if a second reading agrees.

**Cost.** One more reading for each change.

**Test.** `test_it_follows_a_change_that_comes_while_it_looks`.
