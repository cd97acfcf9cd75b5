# `SIGTERM` waits for the daemon in a memory call on a far stack (open)

**Found by** a model, in 0.6.0.

**How it shows.** A coroutine on a far stack calls `mmap` while the daemon is stopped. If the call reaches a page of the stack that is not in the cache, the process outlives `SIGTERM`.

**Cause,** read from the code and not confirmed. The call blocks signals before it faults. Only calls that expect to wait [leave fatal ones open](sigterm-ignored-while-waiting.md).

**Test,** expected to fail: `test_sigterm_ends_a_process_whose_memory_call_waits_for_its_far_stack` in `tests/faults/calls/test_uncommon_habits.py`.
