# A signal that Linux would discard cut another thread's `write` short

**Found by** a model, testing clients. In a threaded program with no handler, 37 to 46 of 50 children's exits cut a blocking `write` short, and as many gave `epoll_wait` an `EINTR`. Natively none did.

**Cause.** The mutex of memory calls, and the handler of traps and nudges, blocked every signal. Linux discards an ignored signal only if the thread that it is for does not block it. Otherwise it wakes another thread.

**Fix.** Both leave such signals unblocked. Three things keep handlers out of the calls:

- The kernel is asked at each call, so a handler that an earlier inline call has set is seen. From then on that process blocks everything, as before.
- A handler that another thread sets through libc meanwhile has a stand-in. It knows the library's mask, sends the signal again, and leaves it blocked until the call is over. Without that, four of the new cases hang.
- A program that installs a seccomp filter through libc goes back to blocking everything, because its filter may kill for `rt_sigaction`.

**Rejected.** If `sigaction` took the mutex, it would wait for a daemon that is away, and would protect neither waiters nor nudges.

**Cost.** Four `rt_sigaction` calls for each memory call or nudge, and one more for each signal that the program has ignored. An `mprotect` that changes nothing took 2.7 µs, against 1.5 µs (two runs each, on a busy machine).

**What remains.**

- [A later fix](ignored-signal-under-own-filter.md) narrowed the two kinds of process above. The effect remains for some of those, for the library without `farfence run`, and for ignored real-time signals.
- [One race](inline-handler-runs-inside-a-call.md) lets a handler in.
- By reading: a mask that is set inline, and blocks `SIGSYS` and everything else but such signals and requests to end, passes for the library's. A handler for such a signal then waits until the mask changes.

**Tests.** `DiscardedSignal.*` and `Sandbox.MemoryCallsGoOnUnderAFilterOnSigaction`. Without the fix, 300 rounds gave 99 to 527 interruptions. A first version gave only 1 to 6, until the sending thread blocked the signals. The case for page faults shows it only while the thread is nudged.
