# A breakpoint killed the program

**Found by** a model, testing the fixes that followed 0.4.0. Under gdb, `break memcpy` ended a run with `SIGTRAP`.

**Cause.** [The evictor was hidden from tracers](traced-evictor-deadlock.md), and met a breakpoint with nobody to take the trap.

**Fix.** It is hidden only from a tracer named `strace`, which sets no breakpoints. A `memcpy` of our own would cure only that one breakpoint.

**Cost.** Another tracer that stops at system calls and reads far memory can freeze with the evictor, as on 0.4.0.

**Test.** `test_a_breakpoint_may_lie_in_code_that_farfences_thread_runs`.
