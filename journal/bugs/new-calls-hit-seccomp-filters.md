# New system calls of ours met programs' filters

**Found by** a model, testing the fixes that followed 0.4.0. Three programs that ran on 0.4.0 were killed by filters on calls that they never make.

**Cause.** The evictor called `setresuid` and its relatives after a mere `capset`. Every handler's stand-in called `rt_sigprocmask`. And a new evictor, as after `fork`, called `capget`.

**Fix.** The evictor only reads `/proc` until the program changes something, and then changes only what differs. A stand-in asks for the mask only if `SIGSYS` may be in it:
by the interrupted mask, or because a call like `sigsuspend` let a blocked signal in. A handler's own mask reaches the kernel without that signal, and its stand-in makes it seem blocked.

**Cost.** If `sigsuspend` blocks `SIGSYS` and waits for a signal that was not blocked before, the handler runs with it really blocked, as on 0.4.0.

**What a filter must still allow.** A first handler for `SIGTERM` and its like takes the mutex of the memory calls, and so needs `rt_sigprocmask`, as every `brk` and `mmap` did on 0.4.0.
A program that changes its identity must allow the calls by which the evictor follows.

**Tests.** `test_self_filtering.py`.
