# `SIGSYS` stayed blocked after a handler

**Found by** a model, testing 0.4.0. A handler with a full `sa_mask` saved and restored the mask. After its return `SIGSYS` still seemed blocked, and one that was sent never came.

**Cause.** Restoring that mask set our variable. The handler's return restored only the kernel's mask.

**Fix.** [A stand-in](../handler-stand-ins.md) restores both.

**Tests.** `HandlersMask.EndsWithIt*` in `tests/programs/behaviour/signal_test.cpp`.
