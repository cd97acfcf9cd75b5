# A trap's frame still goes on the program's signal stack (open)

**Found by** a model, while it fixed [the other uses of that stack](../own-signal-stacks.md). A thread makes an inline memory call on far memory, while its
signal stack is shared with another thread or has been reused. The kernel writes about 3 KiB there, before any code of ours runs.

| Idea | Why not |
|---|---|
| No `SA_ONSTACK` | The frame would overflow a goroutine's or coroutine's stack, which is the commoner case. The flag is the whole process's |
| Keep our stack installed, and move the program's handlers to theirs | A second signal would overwrite the first one's frame on ours |
| The same with `SS_AUTODISARM`, so that a second signal stays on their stack | Every handler disarms it, and one that jumps away leaves it so. A second stack overflow would then kill a program that recovers from them |
| Install their stack only once they have an `SA_ONSTACK` handler | It would pass the test and help nobody: a program sets a signal stack for such a handler, usually one for crashes |
| Copy the frame away at once | The bytes are overwritten by then |

None of these was built. Calls through libc or `syscall` raise no signal, and are safe.

**Test,** expected to fail: `test_an_inline_call_is_as_in_linux[stack]`.
