# Far memory is private anonymous memory under userfaultfd

**Problem.** Unmodified programs on a stock kernel need some way to have pages taken away and brought back. These
figures come from small probes run before any product code, on a 32-vCPU KVM guest (AMD EPYC, Linux 7.3).

## memfd or anonymous memory

A memfd looks easier: the daemon can punch holes in it from outside, so programs need no thread of ours.

| Taking a page away while three of the owner's threads run, µs a page | Scattered | Runs of 16 | Runs of 512 |
|---|--:|--:|--:|
| memfd: protect, then punch a hole | 43 | 4.1 | 1.3 |
| Anonymous: `MADV_DONTNEED`, a call for each range | 27 | 2.4 | 0.5 |
| Anonymous: `process_madvise` on itself, 64-256 ranges a call | 1.7-1.9 | 0.5 | 0.5 |
| Anonymous: `UFFDIO_MOVE` | 26-30 | 1.8-2.2 | 0.2-0.3 |

The cost is one TLB flush for each call, about 25 µs. Correctness decided it before speed did. With a memfd, 347-383 of
1,000 `O_DIRECT` reads that raced an eviction came back wrong with no error, and `fork` shares the pages.
`UFFDIO_MOVE` refuses a pinned page instead.

The price is a thread inside each process. A `clone(CLONE_VM)` task could shrink even a stopped process, but it
outlives `exec` with the old address space, stays root after `setuid`, and dies of signals sent to the process group.
So a stopped process keeps its frames, and reservations are never lent: taking back 1.33 GiB of dirty frames in
100 ms would need 229 Gbit/s anyway.

## Who serves a fault

| One miss over UDP with 6 µs injected, median | µs |
|---|--:|
| Pointer access, daemon asleep | 77-81 |
| Pointer access, daemon polling on another CPU | 50-53 |
| The same, with the program's CPU kept awake | 32-37 |
| Pointer access, served on the faulting thread's own CPU | 22-23 |
| `SIGBUS` handler that fetches by itself | 20-22 |
| Explicit call through a ring to a polling daemon | 17-20 |

Sleeping costs more than the network. `SIGBUS` mode cannot be the default, because a system call on an absent page then
fails. So there are two ways in: pointers, and an optional hint through a ring.

## Threads

While a client with 2 GiB resident forked or called `mprotect`, the daemon's calls on it blocked for 26-69 ms. Shared
pollers would have to notice that and hand over, and the fault that was being served would still be late. A demand
thread and a bulk thread for each partition make the isolation a matter of structure, and 96 mostly sleeping threads
cost nothing that we could measure. We did not build shared pollers.

## What the kernel taught us after we started

- The userfaultfd that a fork event creates refuses `RWF_NOWAIT`, although the parent's accepts it. We had used the
  flag so that a client clearing `O_NONBLOCK` could not block us; every forked child then hung on its first fault.
  Reads are now plain, and teardown interrupts the thread with a signal.
- Remove events stay off. With them, scattered drops cost 16 µs a page and over 90% of concurrent installs got `EAGAIN`.
