# The evictor stayed root after the program had dropped it

**Found by** a model that read the code, and shown on 0.4.0. After `setuid`, `farfence-evict` still had user 0 and every capability, in the program's address space.

**Cause.** Each thread has its own identity, and libc changes only those of the threads that it made.

**Fix.** The evictor follows. It takes the program's user and group ids, drops its supplementary groups, and keeps no capability that
the program has given up. In a run, `setuid`, its relatives and `capset` return only after that. It also reads the first thread's identity about once a second, which covers the
library alone and inline calls. `seteuid` and `setegid` were at first left out, as a model found by reading.

| Choice | Instead of | Why |
|---|---|---|
| Follow | Becoming `nobody` at the start | Any process of that user could then kill a root program through the thread |
| Change nothing until the program has | Dropping capabilities at the start | A service's filter may kill for `capset` |
| Replace eight functions by name | Detours | With threads, libc takes the call's number from memory |
| Put the dumpable flag back | | Linux clears it for the whole process when any thread changes its ids, and servers set it again after their own change |
| Keep the thread's seccomp filter | | It does not follow `chroot`, and may follow late |

**Cost.** A process that has something to give up holds two more descriptors in the evictor's table, and looks at most ten times a second. `setuid` waits for another thread's memory call.

**What is left.** With the library alone, or after an inline call, the thread keeps its identity for up to a second. [A later report](evictor-outside-the-sandbox.md) covers sandboxes, and processes without `/proc`.

**Tests.** `tests/system/test_privileges.py`.
