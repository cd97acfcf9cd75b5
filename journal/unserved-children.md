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

## A daemon that dies before the kill

The child would then read zeros. We wrote that down as beyond repair, and were wrong: see [sigsys.md](sigsys.md#the-inline-fork).
