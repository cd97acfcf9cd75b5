# Calls that the filter cannot attribute

This is how 0.3.0 guarded a library program. [library-contract.md](library-contract.md) says why all of that but the part on Go was removed.

## The problem

A filter sees registers and an instruction's address, and binds every program that the process starts. Three cases were silent:

- In a run, an inline `sigaction` for `SIGSYS` with its action in the heap succeeded and did nothing. Go's children make that call with all
  signals blocked, so a trap would have killed them.
- In a library program, so did that call from unknown code, and any from a started program's second thread.
- In a library program, an inline fork during another thread's could leave a child that read zeros.

## Go

Every unmarked call is now trapped, and Go's 32-byte `runtime.rt_sigaction` jumps to a replacement that unblocks the signal around it.

| Choice | Instead of | Why |
|---|---|---|
| Notice Go when it sets its handler, and search the page before that handler | Its heap's `mmap`, and a search of the whole object | Go resets only the signals that it handles, and the handler is a few functions away. It also works for a Go program that attaches later |
| Unblock, and trap | Mark the call, for the filter to ignore | Without cgo the same function sets the handler, which would have been ignored |

We guessed that a c-shared library would need this too. It never handles `SIGSYS`, even after `signal.Notify`. Go 1.19 and 1.26 have the same bytes.
A Go that differs has its children killed by `SIGSYS`, and so has one that starts in a run of this release after the library is put back to 0.2.0.

## `SIGSYS` in a library program

A change that reaches the kernel from our own process hides later traps, so only what is shown to be another program's may pass.
Nothing shows that an address will never be ours, unless we hold it. So the process reserves the 16 TiB where Linux puts libraries, all but its own
mappings and 1.25 GiB around them. A fixed-address executable shares its addresses with static programs, so its calls are listed:
Python has 8 places that look like one, and Node 86.

| Started program that sets a handler from its second thread | Lost it before | Now |
|---|--:|--:|
| Dynamically linked | 200 of 200 | 3 of 5,000 |
| Static | 499 of 500 | 0 of 500 |
| Static and position-independent | 499 of 500 | 1 of 500 |
| JVM | 3 of 3 | 0 of 3 |

The rest had their libc among the parent's mappings. We first failed every such call with `EINVAL` (`bbc7d8d`), which is the count above. But libuv does not spawn
unless `signal` succeeds, and 2 of 1,210 Node programs could not start a child from a worker; more would under a parent with large mappings.
So that one form is still answered with success (`3be180e`).

| Idea | Why not |
|---|---|
| Let every change through, and make a stolen handler harmless | A trap skips the call before any handler is chosen. Failing inline calls instead would lose rings and every inline memory call |
| Let libuv's form through | A second copy of libc, from `dlmopen`, has the same form, and would take the handler. A reset to the default would be safe, but no register shows the handler |
| Reserve right up to our mappings | A compiler's next mapping could be terabytes from its last. Not tried |
| Syscall user dispatch, which is not inherited | Each thread must ask for it, and it traps every inline call |
| A supervisor that the filter notifies | It must outlive every descendant |

Calls from where executables lie were at first let through too (`99c7b75`), so that a started Go program could always set its handler. But code that we map
there by address could then take ours. They are answered with success and ignored again: a lost handler ends in a fatal signal, and a stolen one in a wrong answer.

## The inline fork

We staged it first: the child kills the daemon before the daemon can kill it. On the old code it read zeros.

| Option | Verdict |
|---|---|
| Refuse unknown forks in the filter | Not built. musl's `fork` is just such a call, and would fail in one started program in 800 or more. A static one lies at Python's own addresses |
| Have the daemon put off reading the report | Not built. It comes by the same `read` as faults do |
| **Hold every fork at two more userfaultfds** | Kept. The second lets the first be read, which gives a count and a handle on each child |

No report names its thread, and we had thought that fatal. But `wchan` shows when our own fork is held, so a count of one is ours. With more, each child's
absent pages are poisoned, which outlasts every descriptor, and we fork again.

The warden was first a thread. A stop then caught it while our fork waited for it, and 4 stops of 40 never completed; `gdb` hung too. It is now a process in the same memory.
That may not read the `wchan` of a program that has changed its identity, so there it is still a thread, hidden from debuggers.

It costs every `fork` of a library program that process and a handshake: medians of 3.4-4.9 ms against 2.6-3.2, five runs each on a machine with a load of 500.
A program with one thread could be spared, if anything showed that no other process shares its memory.

## What is left

| Case | What happens |
|---|---|
| libc's form of `sigaction`, asking for the old action, off the first thread: from a second copy of libc, or in a started program whose libc lies among ours | It succeeds and does nothing |
| Any call at libc's offset in its page that is not shown to be another's, without random addresses or with `RLIMIT_AS` | The same |
| A call that asks for no old action, from where executables lie, with its action on no stack that is shown to be another's | The same |
| Our own inline call with its action on a first stack that has outgrown 256 MiB or its limit at attach | It takes the handler, and later inline calls on far memory are skipped |
| A fork beside a daemon of 0.2.0 | Nothing holds other forks |
| An inline fork by a process that only shares our memory, if we are killed while it is held | It goes on unpoisoned |

The last two give zeros only if the daemon also dies before it has killed that child. After `unshare(CLONE_NEWPID)` the warden would be the namespace's first process, and without `/proc`
ours cannot be told, so there a program that has made threads is refused its fork.
