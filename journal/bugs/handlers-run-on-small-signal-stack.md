# A trapped call ran the program's handlers on its small signal stack

**Found by** a model, testing 0.4.0. A thread with an 8 KiB signal stack made inline `madvise` calls beside a timer. The timer's handler had not asked
for that stack, but ran there, and overwrote 2 KiB of the data below it.

**Cause.** The trap's handler restored the program's mask while it was on that stack. The program's own `SIGSYS` handler was always called there too.

**Fix.** Both move to a spare stack, and handlers wait until the call has ended. [own-signal-stacks.md](../own-signal-stacks.md) has the reasons and the cost.

**Tests.** `CrampedSignalStack.*` in `tests/programs/behaviour/signal_test.cpp`.
