# Two threads that are refused in system calls hang for ever

**Found by** a model, in 0.6.0.

**How it shows.** Two threads `read` into new memory, and the room runs out. After a minute the process still held all its room, and had printed over 230 refusals. With one thread it is killed at once.

**Cause,** read from the code. `WriteRoom::fail` kills only if the same thread and page are refused twice in a row. Two threads take turns, and neither can leave the kernel to take its signal.

**Fix.** The daemon remembers each thread's refusal, for as long as that thread keeps coming back to the page. The process ends half a second after the first.

**Test.** `test_two_threads_that_find_no_room_in_system_calls_end_the_process` in `tests/faults/sharing/test_refused_writes.py`.
