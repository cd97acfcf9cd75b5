# farfence called a program's own `clone`, and hid a library's own `syscall`

**Found by** a model that tested 0.6.0.

**How it showed.** A C program with a function named `clone` crashed as it became paged. One with its own `syscall` had that run for every `msync`. A library's `syscall` was never called, and a real system call was made instead.
Calls through libc's handle, as Python's `ctypes` makes them, went unseen, so a small process could enter a sandbox without first becoming paged.

**Cause.** The preloaded library bound libc's functions by name, where the executable comes first, and replaced 16 by exporting their names.

**Fix.** It exports only `farfence_*`, and imports only names that C reserves. It finds the rest in libc's own table of symbols, and replaces a function by a jump at its entry.

| Other ways | Why not |
|---|---|
| Call the next definition | That may be a variable, or take other arguments |
| Export under hidden versions, as was done for `daemon` | `dlsym` would then miss `fork` and `setuid` too |
| Divert the `syscall` instructions of `setuid` and its kin | With threads they run in a signal's handler, and `fork` must wait before libc takes its locks |

**Cost.** A few more pages of libc are copied in each process. A function whose entry has a breakpoint at the start is left alone, and the process is then paged at once. If that is `setuid`, the evictor follows only at its next look.

**Test.** `tests/programs/behaviour/test_own_names.py`, which goes through both libraries' symbols, and `Small.AttachesBeforeACallThroughLibcsHandle`.
