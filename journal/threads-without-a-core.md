# A missing thread that has no core

**Problem.** On a full host, a third to a half of the slowest queries' time is [the service's own thread waiting for a core](where-a-miss-waits.md). On a busy machine it is most.
We believed that a [nudged](nudges.md) thread sleeps until its counter's interrupt arrives, and so meant to build a nudge with no interrupt. That belief was wrong.

**Method.** Unless a table says otherwise: 32-vCPU AMD guests with Linux 6.18 that ran nothing else, `bench full-host --size 64M`, and the **simulated** link. Times are µs.
In one scratch build the rivals took turns of 100 ms within a run, so each had about a second of it. Cells list runs. Tables are from different guests, so compare only within one.

## The thread does not sleep

The interrupt is taken before the fault goes on. It costs the thread 13 µs, which a read's round trip hides. In a bare probe with 36 services, 1.8% of nudged faults gave up the core, and with 12 on Linux 7.3 none did.

In the product 15% did, though every one was nudged and only 0.1% spun in vain. A fault calls the scheduler even with a signal pending, and if another thread is queued on that core, it may run.
So the count shows threads stacked on one core while others are idle. It fell to 2% when every core was kept awake. These guests boot with `sched_vcpu_pack=15`, which is not in mainline Linux; we infer that it packs waking threads.

A hint has no fault and no interrupt, so it bounds what any nudge could gain. One run each:

| Query p99 | Native | Alone | Beside scans | Busy: native | Alone | Beside scans |
|---|--:|--:|--:|--:|--:|--:|
| Sleeping | 145 | 1,038 | 1,205 | | | |
| Nudged | 124 | 632 | 822 | 231 | 3,621 | 5,310 |
| Hints | 146 | 582 | 767 | 199 | 4,134 | 5,270 |

## A nudge by io_uring changes what programs see

The thread arms a poll on its userfaultfd, whose completion ends the fault at once. But any fault of the process completes it, also one inside a system call, and the kernel then treats the thread as if it had a signal.

| In a probe, of 20 | Not armed | Armed |
|---|--:|--:|
| `epoll_wait` fails with `EINTR`, because another thread faults | 0 | **20** |
| A blocking `write` of absent pages to a pipe is cut short | 0 | **20** |

The second needs only one thread, and nothing can disarm the poll before every call. The counter has neither defect, since it counts only its own thread's faults in user mode. So io_uring is not used.

## The thread's own last steps

A bare probe, with 36 services, a fifth first writes, a real cipher, and no books. One run each. All but the first and last rows rest on io_uring.

| Who does what | p50 | p72, which sets the access p99 | p99 | A first write | Polling cores |
|---|--:|--:|--:|--:|--:|
| Today's nudge | 31 | 37 | 94 | 40 | 2 |
| The nudge by io_uring | 29 | 33 | 80 | 27 | 2 |
| The same, and the thread faults again instead of taking a signal | 28 | 32 | 76 | 6 | 2 |
| The thread opens and maps its page | 29 | 32 | 83 | 16 | 2 |
| The thread also asks for it | 38 | 43 | 101 | 16 | 0 |
| A hint | 27 | 31 | 79 | 21 | 2 |

Opening and mapping in the thread gains about 1 µs of a read. Asking loses 10, because the read can no longer leave while the signal is delivered, and with the counter's nudge it would lose 13 more.
Nor would either help a busy machine, where pollers without a core are [2-4% of the slowest queries](where-a-miss-waits.md). So no program has a key, and this was not built beyond the probe.

## Spinning for longer

| Query p99, alone and beside scans | Quiet | Busy |
|---|---|---|
| 150 µs, as before | 586 and 835; 540 and 776 | 4,886 and 3,808; 3,690 and 4,065 |
| 2 ms | 625 and 843; 469 and 748 | 4,405 and **5,904**; **4,430** and **5,239** |

On a quiet host one spin in a thousand runs out, so there is nothing to gain. On a busy one the p99 of a query's late start rose from 220-300 to 530-890, which we take to be threads queued behind the spinner.
The bound stays at 150 µs. Yielding in the spin gave the core to scans, and more than doubled the query p99 beside them, in one run on 12 cores.

## Moving the thread

A scratch thread read every core's context switches, and moved a preempted service by setting its affinity and putting it back.

| Query p99, alone and beside scans | Quiet | Busy |
|---|---|---|
| No move | 625 and 843; 469 and 748 | 4,405 and 5,904; 4,430 and 5,239 |
| After 15 µs, to any other core | 697 and 1,437; 565 and 1,201 | 6,582 and 6,572; 5,733 and 7,436 |
| After 15 µs, to the core that fell idle last | 650 and 844; 630 and 781 | 5,103 and 3,309; 3,338 and 3,088 |
| In other runs: no move | 587 and 813 | 3,556 and 4,219 |
| After 60 µs, to that core | 574 and 746 | 2,783 and 3,088 |
| Instead, an idle-class spinner on 4 cores | 612 and 865 | 5,484 and 5,099 |
| On all 24 | **456 and 635** | 3,842 and 5,802 |

So a move must know which cores are idle. It costs its caller 30-45 µs, and the next wake-up stacks the thread again. Spinners on every core are the only cure for the stacking, and burn all idle time.

In the product a poller moves a thread that is late in taking its answer. By then donors had their stand-in threads. The hypervisor was busy in these runs, and the second quiet one had frames of 1,500 bytes.

| Query p99, alone and beside scans | Faults moved | Quiet | Busy |
|---|--:|---|---|
| No move | | 873 and 1,378; 821 and 1,129 | 3,184 and 4,555; 4,737 and 3,190 |
| 45 µs after the fault | 11-14% | 1,257 and 2,125; 918 and 1,258 | 2,058 and 5,583; 2,163 and 2,685 |
| 80 µs | 9-12% | 1,022 and 2,058; 976 and 1,323 | 1,525 and 4,128; 1,465 and 2,520 |
| 80 µs, and services have a slice of 100 µs | | 1,032 and 2,140; 866 and 1,253 | 2,281 and 5,005; 2,047 and 2,506 |
| The scratch thread, which also moves a thread that computes | | 987 and 1,772; 937 and 1,138 | 1,220 and 4,600; 1,341 and 1,793 |

Those moves were too eager: most only spared a thread the end of another service's query. So the product waits 250 µs, by when a thread with a core has left its spin.
**That value is reasoned, and has not been timed on a whole machine.** On 12 overloaded cores none was idle, 0.1% of faults were moved, and nothing changed.

### Why it is not the default

We thought that a move could be hidden, and it was the default at first. An independent check then had one thread keep setting another's affinity while a third displaced it.
Of 57,536 changes, 221 were undone, and 214 readings showed a mask that nobody had set. Linux has no atomic exchange of an affinity, and diverting libc's call would miss `taskset` and Go.
So a run must ask for it, with `--wait move`. These measures hide the rest:

| Danger | What we do |
|---|---|
| The program reads its affinity, or starts a thread, while it has only one core | The daemon first swaps the answer for a mark, and the thread stays in the handler while that is there. So a thread that computes is never moved |
| The daemon dies in between | The affinity is in the channel, and the next daemon puts it back. The thread waits 100 ms at most |
| Someone sets the affinity meanwhile | The daemon looks before it narrows the mask, and before it gives it back. That only shortens the race |
| The kernel remembers the mask, and the thread no longer follows a cpuset that grows | The daemon asks for every core, and for the old mask only if that gives more |
| The call blocks, because the thread is running on a vCPU that the hypervisor has taken | A thread that some core is running is left alone |

Priority inheritance through a futex would change nothing that a program can see. We did not try it: it would give a tenant real-time priority, and Linux then prefers no idle core to a busy one.

## Any number of threads

A process had 32 counters, since a poller reads each in every round, and 1,024 slots, which idle threads could fill. It now has 1,024 counters, which pass from idle threads to busy ones, and 65,536 slots.
Pollers still read only 32. Any other thread reports its fault from the handler, some 20 µs later, and its counter then takes the place of the one that has been polled for longest.

Go's threads and the JVM's collectors were offered all along. But nine in ten of the JVM's sleeping faults came while [eviction kept flushing](crowds.md) and over eight threads missed, when a whole process sleeps.

We tried `bench service java --size 64M --local 0.5` with no limit on spinning crowds. The results disagree, and sixteen writers [gain from that limit](pauses.md), so it stays.

| With the limit, and without | Thousand queries a second | A collection, s | Faults nudged, thousands |
|---|---|---|---|
| The idle guest, one pair | 22 and 35 | 0.98 and 0.44 | 31 and 138 |
| 12 cores of a busy guest | 28 and 22; 25 and 16 | 6.0 and 4.4; 3.3 and 4.4 | 24 and 167; 26 and 170 |

## What is left

- Time `--wait move` at 250 µs, quiet and busy. A kill of the daemon in mid-move has only a unit test.
- The test that a thread never sees its own move failed once in 20 runs under load, and its message was not kept. By reading, an answer that came during the thread's nap stayed behind, so the thread could be moved outside the handler.
  It now takes that answer. One that comes later still can stay. The cure is for the thread to record when it last left the handler, and for the daemon to compare that with the fault's time.
  That [has since been done](who-takes-the-core.md#two-tests-that-had-failed-once).
- Repeat the JVM's pair on an idle guest, beside memcached and sixteen writers, and try Go.
- Two services on one core each spin while the other could run. Yielding only to each other was not tried.
- A nudged miss takes about 45 µs at best here, and one query in a hundred has five or six. So twice native needs fewer waits in a row, as from [looking ahead](../docs/look-ahead.md), and not only a core.
