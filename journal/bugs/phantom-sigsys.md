# `sigtimedwait` gave a `SIGSYS` that nobody had sent

**Found by** a model, when nudges were added, and shown on 0.4.0: 15,923 times in 20,000, inside a handler with a full `sa_mask`.

**Cause.** That mask really blocked the signal, so a nudge stayed pending.

**Fix.** Under [a stand-in](../handler-stand-ins.md) it only seems blocked, and the nudge is taken at once. A mask that an inline call sets still blocks it.

**Test.** `Nudged.AHandlerThatBlocksEverySignalFindsNoneWaiting`, run by `test_nudges.py`.
