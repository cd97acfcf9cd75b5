# Near `vm.max_map_count`, a refused `mremap` unmapped its destination

**Found by** a model, reading its fix of [refused moves](refused-mremap-destroys-its-destination.md). Another confirmed it.

**How it showed.** A process was a few mappings below the limit. It moved a local mapping over the middle of locked far memory, or a far one over far memory with another protection. The call failed, and the destination had changed.
So it had after a move of several local mappings with `MREMAP_DONTUNMAP`, under `RLIMIT_AS`.

**Cause.** A move takes several steps. Each may split a mapping, and the kernel refused a late one.

**Fix.** A move first makes 12 spare mappings, by splitting pages of the library's own, and is refused if it cannot. A local move that leaves several mappings behind first tries their size.

Saving the destination would copy every range that a file is mapped over. Counting the lines of `/proc/self/maps` is slow, and needs `/proc`.

**Cost.** Seven system calls for each move, and for each file that is mapped over far memory. Moving one page to and fro took 163-214 µs, against 107-190 before, in four runs each on a machine with a load of 54.
A move is refused a few mappings sooner than in Linux.

Other threads could still use those mappings up in mid-call: beside one that mapped 16 shared pages, 7 runs of 7 were killed. So their calls through libc now wait while a move is under way.
The move does not wait for calls that have begun, since one may be blocked on a file that this process serves. It asks for two more spare mappings for each, up to 64 calls.
Our first version let them go on before the source was unmapped, and 2 runs of 3 were still killed there.

A later model showed that `shmat` did not wait, and that a fixed `mmap` could lose its destination in the same way. `shmat` now waits. A move within far memory, or a fixed `mmap` of it, also splits its ranges off first,
by giving them advice that differs from their neighbours'. The later steps then need no mapping, whatever other threads do. That costs four calls for a move. The evictor makes them, since our first version killed a program whose filter forbids `madvise`.

**What that left.** Inline calls and the loader do not wait, and a move between local and far memory ends in the kernel's own `mremap`, which wants spare mappings anyway. If they used those up, the destination was unmapped, or the program was stopped with a message.
A fix would have to keep mappings for the move, make it one call, or hold those threads.

| Way | Why we first thought not |
|---|---|
| Keep mappings for it | Linux has one count for the process. A spare one must be given back before the step that needs it, and another thread can take it in between |
| Make it one call | An absent page is known by its address, so a far move must change the table and the mappings in separate steps |
| Let the kernel move first, and give the far pages up only if it succeeded | An order to drop one of those pages may be under way, and would empty the new mapping. The evictor and a restarted daemon would have to know of the move |
| Trap inline calls on local memory | The filter outlives `exec`. Every loader makes such calls before any handler is set, and would die |
| Stop the other threads | Their `poll` or `nanosleep` would fail with `EINTR`, in every program that moves memory |
| Refuse the move beside other threads, or further from the limit | The first refuses every threaded `realloc`. No margin is enough, since a thread can map any number meanwhile |

The loader's `mmap` could be made to wait, but its `mprotect`, which also splits mappings, is an inline call like any other.

**The second fix.** Another model found that the third way need not involve the daemon. In a probe on Linux 7.3, a rival thread kept the process at the limit. The kernel's own `mremap` was refused 1,171 times, and kept its destination each time.
So local memory now replaces far memory in that one call, and the far pages are given up only after it.

1. The caller names the destination to the evictor, and waits for the orders that have begun. Later ones leave it alone.
2. It makes the call. If that fails, and both ranges are still mapped, nothing has changed.
3. Otherwise it marks the pages foreign, and has them discarded. The evictor passes over foreign pages in any order, so it does not matter what an earlier or restarted daemon believes.

The kernel's other refusals used to be met by a first move, which could not be undone. Now the source is grown in place for a moment, and the limits are tried with a private mapping. So `RLIMIT_DATA` can refuse the growth of a shared one.
Each step of an order pays one look at the foreign bits.

A further model moved local mappings over far memory at random: growing, shrinking, with `MREMAP_DONTUNMAP`, and with either end locked. Other threads faulted there, pressed pages out and forked.
It checked every byte after each move, also with `--commit touch` and three copies, through 24 kills of the host daemon, and with either library beside the other release's daemon. It found nothing in some hundreds of moves.

**What is left,** by reading.

- A move of several mappings that the kernel gives up halfway loses its destination, as in Linux. With `MREMAP_DONTUNMAP` any failure of such a move counts as that.
- Taking back the addresses of a file that lay in far memory can need a mapping for each band. If a rival takes the last one just then, the program is stopped with a message, as in `munmap`.

**A stale page.** A page that the daemon was loading could land in the new mapping, if the program had registered that with a userfaultfd of its own. A later model reproduced it on 0.7.0.
The moment is long, since the kernel's `mremap` waits for the program to read its report. So a destination is now emptied first if the source has a userfaultfd, which an `UFFDIO_COPY` from a closed page shows.
Such a move loses its destination if the kernel then refuses it, as it may in Linux. Every move of local over far memory pays one more call of the evictor's.

**Tests.** `RefusedMremap.*` and `RefusedMmap.*`. Linux 6.12 was read, not run. In `tests/programs/behaviour/test_refused_layouts.py`, `test_a_move_that_runs_out_of_mappings_keeps_its_destination` failed before the second fix,
and `test_no_order_for_far_pages_touches_what_has_replaced_them` guards its first and third steps. The stale page's is in `test_rare_holders.py`.
