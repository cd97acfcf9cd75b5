# A fork is resumed, and never repeated

## The problem

A daemon that dies during `fork` takes the child's snapshot and userfaultfd with it. Such a child used to exit, and its parent forked again. Other threads [saw that](bugs/phantom-sigchld.md), and a new PID namespace died of it.

## A doomed child cannot be hidden

Whether its end is signalled, and whether `wait` reports it, follow from its `exit_signal`. Linux sets that in `copy_process`, before anybody knows whether the daemon will live.

| Idea | Why not |
|---|---|
| Make the child with no exit signal | Only `exec` and the parent's death give it back. With `CLONE_PARENT`, its own child inherits the lack |
| Make a grandchild, and adopt it as a subreaper | Every orphan among the program's descendants would be adopted meanwhile too |
| Ignore `SIGCHLD` meanwhile | The kernel would reap real children too |
| Never let it end | A loop that waits for all children would never end |
| Stop the other threads meanwhile | Their `poll` or `nanosleep` would fail with `EINTR` |

## So it is saved

| Way | Result |
|---|---|
| Record the snapshot, so that it outlasts the daemon | Not built. It holds up no thread. But nothing repairs a snapshot that has no partition, so a stopped parent's would still be called off. A restart would also have to tell apart every stage of the child's handshake |
| The parent's evictor reads the report of the fork, and keeps the descriptor | Not built. Faults come by the same queue, so it is a second path for them. It does nothing for the snapshot |
| **The parent stands still, and gives another snapshot** | Kept. A daemon records nothing, and one path covers its death and a fork that is called off |

From just before the real fork until the child has adopted a partition, the parent holds all writes and all orders, by a word in its channel. So no page becomes dirty, and no dirty page leaves. The child has every dirty page as it was at the
fork, and every other page is unchanged in the parent. A later snapshot is therefore right for all but the dirty pages, and the daemon knows which those are.

The child gets a userfaultfd, registers its arena, and then drops all other pages. That also removes any zeros that a debugger's read has left meanwhile.

| What could break that | What prevents it |
|---|---|
| A page that was claimed as writable before the hold is mapped after the fork | `fork_confirm` follows the hold, and says whether the partition has been frozen all along |
| The forking thread faults under its own hold, or the child writes where it has no page | A far stack is left for a local one. The thread's variables, and the words that `clone` writes, are made dirty first |
| A new daemon takes over a child that is about to give up on the last | The channel says whether it was enrolled. If so the child goes on, and if not the daemon lets it be |
| Some other fork's child is handed the arena, or loses it | A daemon that reads a report without a snapshot keeps that descriptor until the fork ends. The child checks that it is its own |

## What the simulator found

If both donors lose a page that is resident and clean, repair makes it dirty. Under the hold it cannot, while the second snapshot waits for repair. Two of 1,500 seeds hung there. The snapshot is now refused, so that child is killed, and its parent keeps the page.
A recorded check met this once on real daemons, with two donors destroyed as the daemon was killed. The message blamed donors out of reach, and now names the lost pages.

## Cost

Another thread's write to a clean or absent page now waits for the child's adoption, and not just for the kernel's copy. With 1 GiB resident and dirty, its longest wait, as a median of nine forks, was 51, 63 and 65 ms in 0.5.0, and 94, 154 and 63 ms with the hold.
The runs alternated, at a load of about 100 on 32 cores, so they show little more than the direction. The wait will shrink with the time to start a child's partition.

After a daemon's death those writes also wait for the second snapshot, and so for the audit of the parent's copies. Each fork has one more call, and a resumed child starts without its clean pages.

By reading, a fork would hang if it had to wait for one of the program's own threads that first writes to such a page. That takes a thread which handles fork events of the program's own userfaultfd, or supervises the child's system calls. The hold now [yields to such a supervisor](bugs/fork-hangs-under-own-supervisor.md). The other case was not staged.
