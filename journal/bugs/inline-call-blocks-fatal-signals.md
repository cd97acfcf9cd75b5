# `alarm` did not end a program that waited in an inline call

**Found by** a model, testing the fixes that followed 0.4.0. With the daemon away, `SIGALRM`, `SIGUSR1` and `SIGABRT` did nothing, though they had no handlers.

**Cause.** A trap on a signal stack blocks nearly every signal. The mutex took that mask for the program's, and let nothing in.

**Fix.** The trap notes the program's own mask, and the mutex goes by that. Blocking only the signals that have handlers would take 64 system calls for each trap.

**Cost.** 16 bytes for each thread.

**Test.** `test_a_watchdog_ends_an_inline_call_but_a_blocked_signal_does_not`.
