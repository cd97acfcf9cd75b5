# A handler that is set without libc can run inside a memory call (open)

**Found by** a model, while fixing [ignored signals](ignored-signal-cuts-writes-short.md). That fix brought it, and was kept since the other bug shows in plain use.

**How it shows.** One thread is in a memory call. Another gives an ignored signal a handler by an inline `rt_sigaction`, and the signal comes before that call ends. The handler runs inside the call, and hangs if it makes a memory call or jumps away. Only each signal's first such handler can do so.

By reading, such a handler can also run at the very start of the next trap or nudge. It is then outside the call, but `SIGSYS` is blocked, so an inline memory call in it kills the process.

**Cause.** The signal was left unblocked for having no handler, and nothing sees an inline `rt_sigaction`.

**Why it is open.** We tried having the filter trap that call for the four signals that are ignored by default. The test below then passed 4 runs of 4. But a trap kills a thread that has blocked `SIGSYS`, and a filter cannot see a mask, or read the new action.
Go's children died of it in `test_go.py`, and so did a C program that blocks every signal, resets `SIGCHLD` and unblocks them, all inline. Both run today. Go could be patched again, but nothing tells us of the others. A certain death is worse than this race, so the trap was taken out.

The only other cure is to block those signals during each call, which brings back [the other bug](ignored-signal-cuts-writes-short.md).

**Test.** `FirstInlineHandler.WaitsForACallThatIsUnderWay`, an expected failure.
