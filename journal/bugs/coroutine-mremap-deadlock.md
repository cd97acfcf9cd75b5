# `mremap` on a far stack could hang the process

**Found** by a model that tested 0.4.0. A coroutine faulted on its own stack in the middle of `mremap`, and every thread that needed a page stopped for good.

**Cause.** It had the turn in which a process drops pages by itself. The daemon evicts nothing meanwhile, so no frame came.

**Fix.** A thread whose stack is far never takes that turn. An overdraft would not have been enough, since other threads could spend it first.

**Cost.** On such a stack each discard is a call to the daemon, and `mremap` writes back and copies every page. It gives `EBUSY` for a page with a locked robust mutex.

**Tests.** `Shortcuts.AreNotTakenOnAFarStack` fails without the fix. `FarStack.MremapEndsWhileOtherThreadsWaitForFrames` covers the slower way, but two attempts to make it hit the old deadlock within seconds failed: that needs one exact depth of the stack.
