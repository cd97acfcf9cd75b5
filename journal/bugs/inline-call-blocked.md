# An inline memory call killed a program that blocked `SIGSYS` (partly open)

**Found by** a model, when calls were first trapped, and shown on 0.4.0 in a handler with a full `sa_mask`.

**Cause.** Linux kills a thread whose trap is blocked.

**Fix.** A handler that is set through libc runs under [a stand-in](../handler-stand-ins.md), which unblocks the signal.

**Still open.** The mask or the handler may itself be set by an inline call, as in Go's child with `CLONE_NEWUSER`. A filter cannot read a mask, so it would have to trap every inline
`sigprocmask`. Go makes those inside its handlers, where the trap would kill it, so we did not build that.

**Tests.** `HandlersMask.StopsNoInlineCall`, and, expected to fail, `test_an_inline_call_is_as_in_linux[blocked]`.
