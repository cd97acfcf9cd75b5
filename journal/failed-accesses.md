# A handler of `SIGBUS` may retry a failed access, or leave, but not skip it

**Problem.** A lost page and a refused write raise `SIGBUS`. We had assumed that a program then ends or tries again. [Java 17 went on](bugs/java-skips-a-failed-access.md) with a wrong value.

| Option | Verdict |
|---|---|
| Always kill | It breaks the handlers that the manual allows |
| Kill a process that has `libjvm` | It covers one runtime, by name |
| An option by which a program says that it handles the signal | Programs that follow the manual would be killed until they set it |
| Have the daemon wait for the thread to come back to the page | A handler that jumps out looks the same, and a wrong answer is out long before any deadline |
| **Compare the saved registers before and after the handler** | Kept. It judges what the handler does, before the thread runs another instruction of the program's |

In a run, every handler that is set through libc already has a stand-in, which now makes that comparison. With the library alone, or after a raw `rt_sigaction`, the evictor wraps the handler.

| When to wrap | Verdict |
|---|---|
| At attach | It misses later handlers, and changes what `sigaction` shows to programs that never meet a failure |
| **Just before an access fails** | Kept. The daemon waits for the evictor before it poisons a lost page. One answer serves for 50 ms, or a sweep would wait for each page |

## Other runtimes

Each wrote past its `--commit-limit`, once. None went on.

| Runtime | End |
|---|---|
| OpenJDK 11, 17 and 21 | Ended by the comparison |
| Go 1.19 with cgo | Panics. Our first comparison killed it, even where it would have recovered. It now passes a call whose return address is the access |
| .NET 10 | Aborts by itself |
| Node 20 | Dies of the signal |
| Julia 1.12 | Its handler is refused a write too, and the daemon kills it |

**Cost.** A handler that throws by any other change of the saved registers cannot be told from one that skips. So it ends the program too, as OpenJDK 21's does.
A reader of a stopped process's lost page waits until that is continued.

**What it does not see.**

- A handler that skips by `setcontext`, which looks like any other jump out. In a run, also one that changes its context without `SA_SIGINFO`.
- With the library alone or a raw call, a handler that is set after the first failure, until the evictor next wakes. That is within a second.
