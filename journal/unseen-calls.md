# Every route to a discard is trapped or refused

## The problem

If the daemon does not learn that an absent page was discarded, its old bytes come back where zeros are due. The docs admitted
four ways to get a wrong answer or local memory unannounced: `IORING_OP_MADVISE`; raw calls in a program that only links the
library; an inline `execve`; and holes left accessible past 8,192 ranges. We wrote a case for each first. Of 48 chosen cases, 19
failed on the old code.

## One mechanism for all routes?

Only the first row was measured, and that earlier. The rest is reasoning about the kernel.

| Option | Why not |
|---|---|
| userfaultfd's remove event | It sees every route, and also our own drops: 16 µs a scattered page in place of 1.0-1.4, and over 90% of concurrent installs get `EAGAIN`. It cannot be switched on later for the few processes that need it |
| The event, with clean pages leaving by `UFFDIO_MOVE` | No event, but a TLB flush for each range: 26-30 µs a scattered page against 1.7-1.9 ([memory-mechanism.md](memory-mechanism.md)). That is as long as the miss that it makes room for |
| `mseal` | It refuses discards only on read-only memory, and would refuse our own `mprotect` |
| Locking the arena on fault, so that `MADV_DONTNEED` fails | 256 GiB of `RLIMIT_MEMLOCK`, and `MADV_DONTNEED_LOCKED` still gets through |
| A protection mark in each absent page's entry, which a discard would clear | A discard between the eviction and the marking is missed, and every miss would read the page map |

So the filter stays, and each route is brought under it. A miss makes no further call.

## What each route needed

- **Rings.** `io_uring_setup` is trapped. The ring is made disabled, given a list of every operation but one, and enabled. A ring that
  is in use cannot be restricted, so attaching with one open is refused.
- **Library programs** get the filter too, but their children have no handler, and a trap would kill them. Rules on far addresses are
  harmless to children. `io_uring_setup` has no such address, so it is trapped only from three pieces of this process's code, and
  fails with `EPERM` elsewhere. A child is killed only if its own call lies in one of them, which with randomised addresses is about
  one chance in a million for each MiB of that code. The filter is now built by hand, since libseccomp allocates and cannot test the instruction pointer.
- **Blocked signals.** Servers block everything in their threads and then make rings, which had worked, and would now have been fatal.
  So libc's `rt_sigprocmask` is diverted, and `SIGSYS` only seems blocked. `pthread_create` has a `lea` between the call's number and
  its instruction, which took a third pattern of detour.
- **Inline `execve`.** Go's children reset every handler with all signals blocked, and then exec. Trapping the reset would kill them.
  The filter instead answers that change of `SIGSYS`'s action with success, and does nothing. The tests imitate the sequence; Go 1.19 was tried by hand.
- **Holes** get `MADV_GUARD_INSTALL`, which raises `SIGSEGV` without a mapping of its own.

## Found on the way

- The mark on our own calls could stay in `%r9` after a library function returned, where a program's next three-argument call would
  have borne it. It now exists only between two instructions. We saw this in the code; no test had hit it.
- A raw call that starts below the window and reaches into it was not trapped. See below.
- `mremap` copied registered buffers, so what the ring read afterwards went to the old pages. It now fails. Our first guard read
  `VmPin`, which stayed zero for a ring of root's.
- The host now takes one page through fault, protection, move and drop before it starts. The tests fake a kernel whose calls return success and do nothing.

## The routes that were left

A second round began with 17 new cases that failed.

**Rings that we did not make.** The docs said that one could come over a socket. It cannot: `scm_fp_copy` has refused rings since Linux 6.7,
and a test now holds the kernel to that. The real routes were `pidfd_getfd`, and rings without a descriptor from before attaching.

| Option | Verdict |
|---|---|
| The remove event on a second userfaultfd | A mapping has only one. Nor does the event report advice such as `MADV_WIPEONFORK` |
| Trap every submission, and check the ring | Complete, but a submission takes 3.6 µs in place of 0.4. **Kept for library programs**, whose other threads may hold rings that nothing shows |
| Guard the ways in | Free. **Kept for runs**: `exec` leaves one thread and no registered ring, inherited rings are refused, and `pidfd_getfd` is trapped |

Our rings are known by their restrictions, so no table has to follow `dup`, `fork` and `exec`. A ring that the kernel polls needs no call,
but its thread shows in `/proc`.

**Long ranges.** The filter now adds the upper halves of address and length, which spares the address sanitizer in a library program's
children. The thread and memory sanitizers do map across the window, so `mmap` cannot be trapped there. A sealed page below the arena makes the kernel
refuse it in our process alone. That also stopped `mremap` onto such a range, which runs had missed too. Children with each of the three sanitizers were tried by hand.

**The action of `SIGSYS`.** Inline changes are now served, except in Go's form, which is known by an action in the heap. So a program that resets it
from an ordinary stack with all signals blocked, which used to work, is now killed; we preferred that to ignoring every inline handler.
A library program's children must keep their handlers; [unserved-children.md](unserved-children.md) says how they are told from our other code.

| Instead | Why not |
|---|---|
| Fail the call in all children | libuv's spawn checks its result, and Go's start does |
| Kill on inline memory calls, and need no handler | Loses those calls, and rings |
| A supervisor that is notified | It must outlive every descendant |

**Forks that are not served** were said to get `SIGSEGV`. But children inherit the arena during another thread's `fork`, and the daemon takes the
first that the kernel reports for the one it expects. A test of the two at once hung in all five forms. Such forks are now served or refused
wherever the filter can tell that they are ours. [unserved-children.md](unserved-children.md) has the rest.

Attaching also left `SIGSYS` seeming blocked, since the mask was read under a mutex that blocks everything.
