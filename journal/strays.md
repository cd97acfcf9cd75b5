# What has far memory but no partition is killed

## The problem

When the last copy of a userfaultfd closes, absent pages read as zeros. A served process holds a copy itself. Two kinds of child do not:

- **One that nobody expected.** An inline fork from a library program's other code can fall in the moment for which another thread's
  `fork` has made far memory heritable. An ordinary child is unexpected too, if the daemon restarts in mid-fork.
- **A child of `vfork` whose parent has ended.** We found this one only while reading the code for the first. It needs no unusual program:
  kill a process while its `posix_spawn` waits for a page and the daemon is away, and the new program was started with zeros for arguments.

Eight new cases failed on the old code (`203ec19`), four of them for these children.

## Options for the child

| Option | Verdict |
|---|---|
| Close its descriptor | The first design. Zeros |
| Hold it, and let the child wait (`3e830a0`) | A child on a far stack faults before it can exit, and its parent waited for ever |
| Hold it, and answer faults with `SIGBUS` (`3f4ca74`) | Zeros after any restart in the child's life |
| Poison every absent page, which outlasts the daemon | Not built. It takes a call for each resident page, so seconds for a large process |
| **Kill it** | The kernel's report names no process, which had made us give this up. But two random pages that are poisoned through the descriptor show in just that process's page map |

One mark would do, except that a guard region looks the same, and a user chooses the arena's address. Our first version gave up on a page that would not
be marked, and so never found a child that had inherited only part of the arena.

In 18,000 inline forks beside a thread that forked without pause, the daemon made 1,300 kills. No child read a wrong byte, and no ordinary fork failed.

Three more faults were found by reading. An assistant lane dropped a fork's report, and a batch kept only its last. A late report could take
the *next* fork's snapshot. And if the inline fork was reported first, the ordinary child adopted the other's descriptor, which was the hang
that the manual admitted. It now tries a move, which the kernel allows only in the caller's own address space.

## A child that shares memory

The daemon kills it when the parent ends. For a daemon that is away at that moment, see [memory-tie.md](memory-tie.md).

## What is left

If the daemon is killed in the milliseconds between reading such a report and killing the child, the child reads zeros. That takes a
library program, an inline fork from unknown code, another thread's `fork` at the same moment, and that death. We did not stage it. None of these closes it:

| Idea | Why not |
|---|---|
| Refuse unknown forks in the filter | The filter binds the programs that this one starts, whose libc lies at random among our libraries' addresses |
| Trap forks from all our code, by address | One such program in 10,000 would be killed for each 100 MiB of code. Narrowing that means reading all the code |
| Hold every fork at a second userfaultfd until it is known | No report says which thread forked, and counting them cannot tell a slow ordinary fork from none |
| A supervisor that the filter notifies | It must outlive every descendant, and a process can have only one |

## The action of `SIGSYS` in a library program

An inline `sigaction` at the same offset in its page as libc's was let through, since that was how we knew the libc of the programs that
this one starts. It replaced our handler, and inline memory calls were then skipped. A test that tries all 4,096 offsets showed it.

The instruction's address cannot tell us from them, but the action's can. Linux puts a first stack in the top 16 GiB, and we have nothing there but our own.
So an action on any *other* such stack is let through, from any libc, and nothing else is. The price falls on those programs: a change from a second thread, or from a
stack that overlaps ours (8 MiB in 16 GiB), is ignored. We took that, since a lost handler ends in a fatal signal and a stolen one in a wrong answer.
Our own stack is taken to be as long as its limit at attach, and 256 MiB at most. One that outgrows that, and makes the call from down there, would get through.

Under `farfence run`, Go's form of the call is still answered with success and ignored. Trapping it needs `SIGSYS` unblocked in Go's children, so trapping
every inline `sigprocmask`, so taking the signal out of every handler's mask. That would swap one difference from Linux for a wider one.
