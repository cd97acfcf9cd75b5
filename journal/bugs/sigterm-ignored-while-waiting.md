# `SIGTERM` did not end a program that waited for the daemon

**Found by** a model, testing 0.4.0. With the daemon dead, a program outlived `SIGTERM` in `mlock`, and in `farfence_allocate` behind a worker that blocked signals.

**Cause.** The mutex blocks every signal, so that no handler runs inside a memory call. Only its holder let unhandled ones in, and only while it waited for an answer.

**Fix.** A thread that waits for the mutex lets them in every 100 ms. A holder that may wait in a page fault or for the door leaves `SIGHUP`, `SIGINT`, `SIGQUIT` and `SIGTERM`
open if they have no handler. In a run, giving one of those a handler where it had none takes the mutex, so that it cannot run inside such a call.

Leaving them open in every call would be simpler. But a child of `vfork` could then die with its parent's mutex, so such a child never does it.

**Cost.** Five system calls in `mlock`, `mremap`, `mincore`, populating and attaching. Such a `sigaction` can wait for another thread's memory call.

**What is left.** Other calls can fault under the mutex if the thread's stack is far. Those four signals then wait for the daemon, and so do other signals in any such fault. `SIGKILL` never does.

**Tests.** `tests/system/test_ending_while_waiting.py`. It has no case for `mremap`: ours passed without the fix, since that call waited for an answer first.
