# Who takes a service's core, and what would keep it

**Problem.** On a quiet, full host the services' query p99 is about 900 µs, against 125-160 natively, and a miss's p99 is five or six times its median although half of the cores are idle.
[Earlier stamps](where-a-miss-waits.md) showed that the thread waits for a core, but not for whom.

**Outcome.** The target of twice native is **missed, and no default here shortens the tail.** One cure halves it, and fails under a busy hypervisor. The rest gain a tenth at most.
Two other findings led to fixes: [the donors' stand-in](#what-had-got-slower), and [two tests](#two-tests-that-had-failed-once).

**Method.** The commit "Keep the stamps and rivals of a query's waits" has the scratch code. It joins each query with the kernel's record of context switches, and lets rivals take turns of 120 ms within one run.
That run is `bench full-host --size 64M --job-size 128M --warm-up 4`: 36 services and 12 scans on 24 cores, and four donors on seven or eight. The link is **simulated**, and times are µs.
The guests had 32 Zen 3 vCPUs and Linux 6.18, and ran nothing else. Each rival had 1.5-3 s of a run. A rival can leave a trace in the next one's turn, so **a tenth in a query p99 is noise.**
The code was that of the day before, with no looking ahead.

## Where the time goes

This is one run, in which the hypervisor stole about 0.2 cores. A query waits for nothing but its own host's cores and its misses, and nothing uses a disk.

| | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| A query, natively (another run) | | 74 | 154 |
| A query | 112 and 281 | 221 | 911 |
| The same, less all its time without a core | | | 512 |
| A miss | 32 | 65 | 343 |
| A first write to a clean page | 2 | 46 | |

| Mean µs of queries between the 98.5th and 99.5th percentiles | Quiet | With `--busy`, another guest |
|---|--:|--:|
| **Computing** | 49 | Under 90 |
| **Sending and waiting for pages,** on a core | 214, in 3.2 misses | 211, in 1.9 |
| On a core, but still in an earlier query, or starting | 136 | 279 |
| **Without a core,** behind a scan's evictor | 142 | |
| Behind another service | 120 | 146 |
| Behind a kernel thread, which in later runs was nearly always that of expedited RCU | 65 | |
| Behind a service's evictor | 31 | |
| Behind a scan | 29 | |
| Until a halted vCPU wakes | 50 | |
| Behind the load of `--busy`: preempted by it, and woken behind it | | 1,680 and 578 |
| Asleep in a fault, after a spin in vain | | 239 |
| Smaller parts | About 75 | |
| The query p99 | 911 | 3,547 |
| **Cores that stood idle during those waits** | **9.4** | **7.5** |

| A typical miss, beside scans | Until noticed | Books | Sending | The link and the donor | Receiving | Opening | Mapping | Resuming |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Between the 40th and 60th percentiles | 5.1 | 2.9 | 10.9 | 27.3 | 1.1 | 5.0 | 6.6 | 6.5 |
| Between the 80th and 95th | 6.0 | 3.0 | 11.7 | 33.9 | 1.4 | 5.4 | 7.7 | **70.2** |

Of the host's 24 cores, pollers had 4.2, scans' workers 3.0, services 2.8, evictors 0.8, the services' upkeep 0.5, kernel threads 0.4 and scans 0.3. Half were idle.
A donor's death was not stamped. [It changes the quiet query p99 by less than the noise](figures-after-the-tail.md#the-full-host).

**Why the slow ones are slow.** A slow miss is a typical one whose thread has lost its core. These guests wake a thread on a core that is awake already, and leave halted ones alone.
So threads that seldom run gather on a few cores, and pollers and scans' workers are hardly ever in the way. We infer that the core changes hands at the fault, which calls the scheduler.

**How the limit was counted.** A model draws the benchmark's queries: about 50 accesses of 1.2 µs, of which 3% miss, one after another, at 500 queries a second. No thread ever lacks a core.

| A miss takes | Nothing | The link's 7.5 | 25 | 32, a bare sealed miss here | 53 | 65 |
|---|--:|--:|--:|--:|--:|--:|
| The model's query p99 | 121 | 152 | 244 | 281 | 422 | 492 |
| Measured, less the time without a core | | | | | 450 | 512 |

So twice native needs a bare miss, first writes that cost nothing, **and** no wait for a core. With kernel sockets it needs [misses that overlap](look-ahead.md).

The native phase has no neighbours, so the ratio also counts what any batch work would cost. That is unfair to farfence, but not by much: with no scans the query p99 is still 650-800.

## Real-time priority

Services have `SCHED_FIFO` 1, and their pollers 2. Linux then never queues two on a core, and nothing else preempts them. Each row is one run, as it is → with that.

| | Cores stolen | Query p99 | Miss p70, near the access p99 | Miss p99 | Scans, GiB/s |
|---|--:|--:|--:|--:|--:|
| Alone | 0.01 | 716 → **546** | 68 → 57 | 256 → 134 | |
| Alone | 0.02 | 795 → **489** | 77 → 57 | 270 → 122 | |
| Scans | 0.4 | 1,661 → **1,003** | 93 → 66 | 583 → 174 | 1.17 → 0.88 |
| Scans | 1.0 | 1,615 → **990** | 89 → 69 | 478 → 174 | 1.05 → 0.93 |
| Scans, `--busy` | 0.4 | 3,547 → **1,053** | 108 → 76 | 735 → 301 | 1.00 → 0.78 |
| Scans, `--busy` | 1.6 | 7,551 → **2,658** | 109 → 78 | 1,423 → 716 | 0.77 → 0.60 |
| Scans | 2.0 | 7,902 → **122,920** | 91 → 71 | 1,613 → 2,960 | 0.92 → 0.81 |
| Scans | 2.5 | 5,814 → **21,907** | 100 → 77 | 1,483 → 2,722 | 0.91 → 0.68 |

It reaches the model's figure on a quiet host. But it costs scans 12-25%, and a busy hypervisor or a host of eight cores turns it into a loss of 4-15 times. We infer that real-time spinners then starve the threads that they wait for.
It would also let a tenant escape its share of the processors. So it is not in the product. Real-time pollers alone gained nothing, and real-time services alone had a query p99 of 50-94 ms.

## Lending that priority for a moment

A real-time thread of ours waits for 200 µs on a shared futex that names a preempted service as its owner. The service inherits the priority, and no call of its own shows that. We had hoped for a safe form of `--wait move`.

| Query p99 | As it is | Lent after 30 µs | After 100 | And to threads that woke behind another | Moved by its affinity after 100 | And those threads too |
|---|--:|--:|--:|--:|--:|--:|
| Alone | 716 | 762 | | | | |
| Scans | 1,615 | 3,014 | 2,185 | | | |
| Scans, `--busy` | 3,547 | | 2,916 | 2,378 | 2,223 | 1,484 |

The thread displaces whoever it finds, pollers included, and each loan costs several interrupts. Nor is it safe: as we recall the kernel's code, a waiter spins past its timeout for as long as the owner runs.
Moving is better, but [can undo an affinity](threads-without-a-core.md#why-it-is-not-the-default). So `--wait move` stays, and stays off.

## Keeping others out of the way

Both runs are from quiet guests. In the second run the unchanged product followed the spinners, and had 967. We take 850-900 for its true figure.

| Query p99 beside scans | Run 1: 911 | Run 2 | Scans, against 1.19-1.22 GiB/s |
|---|--:|--:|--:|
| Services have a slice of 0.1 ms | 897 | | 1.15 |
| Services' sessions weigh ten times as much | 846 | | 1.19 |
| Scans' sessions have the least weight | 836 | | 1.14 |
| Our background threads and the scans have `SCHED_BATCH` | 906 | | 1.22 |
| Pollers have four cores to themselves | 914 | | 1.14 |
| Services have ten cores to themselves | 868 | | 1.08 |
| Scans' evictors keep to one core | | 773 | 1.28 |
| All evictors and the services' upkeep keep to two | | 776 | 1.30 |
| Those and the scans' workers keep to five | | 736 | 1.13 |
| That, and a spinning thread yields | | 769 | 1.19 |
| A preempted service is moved after 40 µs | | 788 | 1.32 |
| An idle-class spinner on every core, which mostly pauses | | 714 | 1.04 |

Whatever removes the scans' evictors gains about a tenth, and other waits then take their place. Confining them gained only on one or two cores, which this guest's scheduler then takes for full.
That would bound all eviction on a host, it suits one kernel, and in a noisier run one core was no better (1,751 against 1,615). Sessions' weights are the user's. So none was kept.

Evictors that drop 32 pages at a time and offer their core in between gave 1,597 against 1,615. A timer on every core, to make idle ones pull threads, gave 2,055 against 1,661.

## The typical miss

| Rival | Result |
|---|---|
| The poller prefetches what the reply will need | Miss p50 72 against 73. On ten cores, 2-4% more misses a second. Not kept |
| It also opens a dummy page | Opening takes 0.5 µs less, and the miss the same |
| Scans' messages have two pages | Miss p50 70 against 72-73, for 8% of the scans' rate |
| Scans get a quarter of the link, not 60% | 69, for 35% of their rate. That bounds what pacing can gain |
| Services' pages are always mapped writable | Alone, a query p99 of 609 against 650-795. Beside scans 1,756 against 1,661, and every page must then be moved out |
| Batching across processes | Not built. Only 5-6% of requests leave within 3 µs of another, and those go to four donors |
| [A poller that only sends](lost-cores.md#what-gained-nothing), and [a thread that maps its own page](threads-without-a-core.md#the-threads-own-last-steps) | Not timed again. They had lost 40 µs and gained 1 |

## Under a busy hypervisor

In one guest's runs 2-4 cores were stolen, and the query p99 was 6-22 ms, or 800 ms in its first run. The services' and scans' evictors then spent 1.1 cores in waiting for TLB flushes, pollers 0.4 in those of first writes, and expedited RCU 0.5.
Each waits for an interrupt to reach a vCPU that is not running. `--busy` has none of this, so it flatters us. Fewer flushes and fewer tests for holders are what would help there.

## What had got slower

[Read misses and scans](figures-after-the-tail.md#what-got-slower) had each lost about 7%. These rivals took turns of 50-60 ms on nine cores of a busy Zen 5 guest with Linux 7.3, where the donors had two.

| Rate without | Read misses, two runs | Scans beside services |
|---|--:|--:|
| Notes of fetched pages' seals | +1%, 0% | +4% |
| Early second reads | +3%, +2% | -4% |
| **The donors' stand-in** | **+6%, +5%** | **+13%** |
| All three | +4%, +9% | +20% |

Any stall of 0.5 ms kept [the stand-in](lost-cores.md#a-stand-in-on-each-donor) looking for half a second, so it hardly ever rested. It now comes only while stalls take a fortieth of some reader's time. Second reads cover rarer ones.
With four cores for the donors, in one run each, that gave **11% more read misses and 9% more scans,** as much as having no stand-in. With `--busy` the miss p99 was 1,695, against 1,765 by the old rule and 1,978 with none.
Its query p99 was 8.9 ms against 7.1 and 7.3, on five overloaded cores. The new rule has not been timed on a whole guest.

## A page on a host of one core

On [300 hosts](where-the-time-goes.md) the daemon took 280-330 µs for each page. The same services on one core here gave 237 µs at 900 pages a second, but 40 while they filled, and 16 beside scans at 36,000.
So the cost is that of waking, and not of a page. At the low rate the fault's worker woke 2.5 times for a page and upkeep 0.8 times, at over 50 µs each, and a quarter went to threads that tick. Nothing was changed.

## Two tests that had failed once

- **`--wait move` could move a thread outside its handler,** if the daemon answered after the thread had given up. The thread now says that it leaves before it last looks at its answer, and the daemon marks the answer before it looks whether the thread has left.
  A unit test shows the late answer. Forty runs with a daemon that kept being paused failed neither before nor after, so we have not seen that this was the failure's cause.
- **`Nudged.ManyThreadsTakeTurns` had not hung.** Its threads waited on an atomic, and libstdc++ yields before it sleeps. Without farfence it took 0.5 s on four idle cores, 17 s beside eight busy loops, and 51 s beside 24.
  With semaphores it takes 0.7 s beside eight, and 2-7 s in far memory, in 20 runs.

## Earlier scratch code

The same commit keeps the code behind [the day before's rivals](threads-without-a-core.md). One series was prepared there and has no results: `--wait move` after 250 µs against 500.
