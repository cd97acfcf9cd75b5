# Fork is served inside the system call

## The problem

When a process forks, the kernel gives the child's userfaultfd to the daemon alone. If the daemon dies before the child has
a copy, the child's absent pages read as zeros, with no error. And `fork` must fail with `ENOMEM` when the donors cannot back
a snapshot.

## Options

| Where | Can fail | Can be repeated | Runs in the child before adoption | Misses |
|---|---|---|---|---|
| `pthread_atfork` handlers | No | No | libc's clean-up, which reads the heap, and earlier handlers | `_Fork`, `clone` |
| A replacement for `fork` | Yes | Only by running the program's handlers twice | The same | Those, `daemon` and `forkpty` |
| **A detour at libc's `clone` instruction** | Yes | Yes, unseen | Only our code | `clone3`, which is refused |

Only the last was built: each of the others gives a wrong or dead child in some case, so no timing could have saved it. The
protocol is in `src/client/fork.h`. A test forks without pause while the daemon is killed five times.

A repeated fork left [a trace](bugs/phantom-sigchld.md), so a fork is now [resumed](resumed-forks.md) instead.

## The evictor is not a pthread

At that point in a child, libc's locks are still held and its list of threads is stale, so `pthread_create` cannot be called.
The evictor is made by `clone`. This has two more gains: libc goes on using its one-thread fast paths, and a program whose
last thread calls `pthread_exit` still ends.

The price is that `setuid` does not reach the thread. Making it `nobody` from the start would let that user signal and trace
it. Following the program's changes needs a wrapper for nine functions, and would still miss `capset`. So a thread that
starts as root installs a seccomp filter of its own, which leaves it six calls on four descriptors.
