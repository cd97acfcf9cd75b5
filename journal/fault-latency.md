# What a pointer fault costs, and how we shortened it

**Problem.** An unmodified program's miss took about 72 µs against a floor of 24, and the p99 of all accesses is one
such miss. Timestamps along the path, on a quiet 32-vCPU KVM guest, gave these medians:

| Step | µs |
|---|--:|
| The pager's logic | 1.5-2 |
| `sendmsg` | 5-6 |
| Waiting: 7.3 injected, the donor's lookup (1.3) and send (5-6), two receives | 19-21 |
| Opening the seal | 0.4 |
| `UFFDIO_COPY` | 3-4 |
| The same call when it must also wake a sleeping CPU | 14-16 |
| The rest, by subtraction: the fault itself, and that CPU coming out of its halt | about 28 |

Our own code is under a tenth of it. More than half is one CPU going to sleep and being woken.

## Options

Each was run against plain polling on the same machine, minutes apart. Runs of one design differ by up to 25%,
so only differences that held in every pair count.

| Design | Graph service, p99 access | Verdict |
|---|---|---|
| The demand thread polls on another CPU | 68-93 µs | |
| An idle-priority server spins on each of the program's CPUs (4ed2ae7) | 59-66 against 68-71, but miss p99 **2 ms** against 0.16, and 8k misses/s from four threads against 35k | Removed |
| The same, only keeping the CPU awake (a variant of it) | 83-92 against 68-71 | Not kept |
| One server sleeps on the faulting thread's CPU (0e2e410) | 85-115 against 78-93 | Removed |
| **Wake the thread as soon as its read is sent** (d550bd7) | **60-67 against 72-79** | Kept, for threads with no keeper at hand |

### Why serving on the thread's own CPU failed

A probe had halved the miss this way, and we expected the same. The probe ran server and program in one session. A
daemon has a scheduling group of its own, by autogroup after `setsid` or by its cgroup under systemd, and **idle
priority holds only within a group**. So the woken thread did not preempt our spinner, and waited out its slice.
Leaving `setsid` out of `farfence up` would have fixed the benchmark and no deployment.

The probe also let the server be starved while it held a fault. Ours holds locks that are shared across the host,
so it had to raise its priority for each miss and lower it again: 2.6 and 3.1 µs.

The sleeping variant avoided the preemption problem and still lost. In its traced runs the demand thread went on
serving most faults itself. We did not find out why before removing it.

### Waking early

The wake-up takes about as long as the read, so we start it when the request leaves and let them overlap. A thread
that arrives too soon faults again, which is harmless.

Our first version backed off when most threads came too soon, and kept only half the gain (68-71 µs). A CPU that
has just gone back to sleep seems to be quick to wake again, so coming too soon is not a loss. With four batch threads
it changed nothing (34k misses/s either way), so only the latency class gets it.

## Keepers

Both failures had one cause: the thread that held the CPU belonged to the daemon. A thread of idle priority **inside the
program** is in the program's scheduling group, so the woken thread does preempt it. It need not serve the fault either. The
daemon installs the page without waking anyone and names it in the channel, and the keeper makes the wake-up call from the
thread's own CPU. No CPU halts, none is interrupted, and the keeper holds no lock, so starving it costs nothing but the gain.

Pairs of runs on eight cores of a machine that was busy elsewhere:

| Graph service, p99 access, µs | Early wake only | Keepers (eb91e74) |
|---|---|---|
| Spinning between queries | 59, 62 | 40, 45 |
| The same on a second machine, whose hypervisor was contended; six pairs | 60-92 | 50-78; better in five |
| Sleeping between queries, first version | 50-62 | 52-67 |
| The same, moving and waking keepers only in a lull | 40, 53 | 41, 50 |

A miss then took 2.3 µs to be noticed and 4.4 to resume, where the sleep had cost about 28.

What we got wrong:

- **We thought threads stay put.** A CPU with a thread and its keeper looks overloaded, so the balancer moves the thread every
  few milliseconds. Looking its CPU up every 20 ms found it moved nearly every time. A keeper now notices that its wake-up did
  not preempt it, and says so (2025137): 34 µs became 30, and four faulting threads went from 48,000 misses a second to 60,000.
- **Placing a keeper is slow**: a read of `/proc`, a migration and an interrupt. Done at the fault, it doubled the misses that
  found a keeper asleep, to 100 µs.
- **A keeper that is not pinned** drifts away from its thread: 55-57 µs against 34-38.
- **An idle thread can be the last to leave a process**, and would then free all its memory at idle priority. The daemon
  restores its keepers' priority as soon as the evictor ends.

### Four threads at once

With each thread pinned to a CPU of its own and the daemons on six others, four threads made 90,000 misses a second. Unpinned
on the same ten they make 60,000: a CPU that runs only a keeper counts as idle, so lanes and the evictor are woken onto it,
and its thread then wakes elsewhere. We will not pin users' threads. Two variants, not committed, did not help: a spinner that
moves away when it finds its CPU shared (37,000 against 44,000 with three threads), and lanes that avoid the keepers' CPUs (no change).

Several lanes that poll one userfaultfd by reading it spent a third of their time on its lock, which each fault needs too. They now
ask `poll` first, which takes none.

## Faults as signals

With `UFFD_FEATURE_SIGBUS`, a handler can hint the page and spin, so nothing sleeps (4707358). In three rounds its p99 was
28.4, 30.7 and 31.2 µs, against 30.7, 33.8 and 30.2 with keepers. For two microseconds at most, every system call on an absent
page would fail with `EFAULT`, and a sleeping daemon would need another way to be woken. Removed.

## What we chose not to do

Holding `/dev/cpu_dma_latency` at zero would keep every CPU polling, and should remove most of the wake-up. It burns
the whole machine's idle time where no figure of ours would show it, and it is the operator's decision.

## Hints

A hinted miss has no sleep in it. The floor sends a page every 10 µs from connected sockets with hot caches, and pays no
serialisation delay; the service misses every 400 µs. [round-trip.md](round-trip.md) has the network's part. A write hint also
lifts a resident page's protection, since those faults were the only sleeps left in a hinted service. That flushes the
program's TLB and takes 25-35 µs. It is one slow access in ten, which pushes the p99 up the misses' distribution. We found no
way to lift protection without the flush, short of letting the process do it; and a late call from there could unprotect the
page's next, clean, life.

Rehearsing `UFFDIO_COPY` on a page of the daemon's own while the reply is awaited cut the install from 2.3-2.9 µs to 1.8-2.1, and kept
the lane busy for two more. We did not keep it.

**Bytes before the mapping.** `farfence_read` is handed its bytes as soon as the page is opened, and skips the install and a TLB
miss. Six pairs: 22.5-28.7 µs against 23.3-37.9 for a hint and a pointer access, better in each, by 0.8 to 9 µs. Kept beside
`farfence_fetch`, since it suits only programs that can work on a copy.
