# New system calls of ours met programs' filters (partly open)

**Found by** a model, testing the fixes that followed 0.4.0. Three programs that ran on 0.4.0 were killed by filters on calls that they never make.

**Cause.** The evictor called `setresuid` and its relatives after a mere `capset`. Every handler's stand-in called `rt_sigprocmask`. And a new evictor, as after `fork`, called `capget`.

**Fix.** The evictor only reads `/proc` until the program changes something, and then changes only what differs. A stand-in asks for the mask only if `SIGSYS` may be in it:
by the handler's own mask, by the interrupted one, or because a call like `sigsuspend` let a blocked signal in.

**Cost.** If `sigsuspend` blocks `SIGSYS` and waits for a signal that was not blocked before, the handler runs with it really blocked, as on 0.4.0.

**Still open.** A handler that blocks `SIGSYS`, as by `sigfillset`, needs `rt_sigprocmask`. Without that call an inline memory call there would kill the program, filter or not, which is worse.
So does giving `SIGTERM` and its like a first handler. A program that changes its identity must allow the calls by which the evictor follows.

**Tests.** `test_self_filtering.py`, whose case `blocking_handler` is expected to fail.
