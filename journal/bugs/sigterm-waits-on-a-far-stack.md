# `SIGTERM` waited for the daemon in a memory call on a far stack

**Found by** a model, in 0.6.0.

**How it showed.** A coroutine on a far stack calls `mmap` while the daemon is stopped. If the call reached a page of the stack that was not in the cache, the process outlived `SIGTERM`.

**Cause.** The call blocks signals before it faults. Only calls that expected to wait [left fatal ones open](sigterm-ignored-while-waiting.md).

**Fix.** The mutex does that for every holder whose stack is far. It touches the next 512 bytes of the stack first, for the moment in between.

**Cost.** Six more system calls for each memory call on such a stack.

**Test.** `test_sigterm_ends_a_process_whose_memory_call_waits_for_its_far_stack` in `tests/faults/calls/test_uncommon_habits.py`.
