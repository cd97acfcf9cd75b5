# A program cannot be stopped while a thread reads a file into far memory (open)

**Found by** a model, in 0.6.0.

**How it shows.** One thread reads a file into more far memory than the cache has free. After a stop signal, `waitpid` never reports the stop, and the shell's prompt does not return. A frozen cgroup can stay unfrozen in the same way.

**Cause,** read from the code and not confirmed. The evictor is a thread of the program, and stops first. The reader cannot stop before its write fault is served, and the overdraft in `Faults::find_frame` is only for reads. With a signal pending, the kernel retries the fault without sleeping.

**Test,** expected to fail: `test_a_program_stops_though_a_thread_is_reading_into_far_memory` in `tests/faults/calls/test_uncommon_habits.py`.
