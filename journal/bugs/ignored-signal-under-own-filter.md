# Under a program's own seccomp filter, an ignored signal interrupts another thread (open)

**Found by** a model, as a remainder of its fix of [ignored signals](ignored-signal-cuts-writes-short.md).

**How it shows.** A program installs a filter, even one that allows everything. An ignored signal comes while one thread is in a memory call. Another thread's `epoll_wait` fails with `EINTR`. Natively it does not.

**Cause.** The filter may kill for `rt_sigaction`, so the library stops asking which signals are ignored, and blocks them all. Linux then wakes another thread instead of discarding the signal.

**Why it is open.** Without asking, the library would miss a handler that was set inline, and let it run inside a memory call. No fix was tried.

**Test.** `OwnFilter.LeavesIgnoredSignalsHarmless`, an expected failure.
