# What a pointer fault costs, and four ways to shorten it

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
| **Wake the thread as soon as its read is sent** (d550bd7) | **60-67 against 72-79** | Kept |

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

## What we chose not to do

Holding `/dev/cpu_dma_latency` at zero would keep every CPU polling, and should remove most of the wake-up. It burns
the whole machine's idle time where no figure of ours would show it, and it is the operator's decision.

## Hints

A hinted miss has no sleep in it, and is the first five rows of the table. The floor sends a page every 10 µs from
connected sockets with hot caches, and pays no serialisation delay; the service misses every 400 µs, and each of our two
sends alone takes 5-6 µs. A write hint now also lifts a resident page's protection, since those faults were the only
sleeps left in a hinted service.
