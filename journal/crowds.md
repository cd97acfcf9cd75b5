# What bounded a crowd, and what bounds a lone miss

**Problem.** With [plain faults](plain-faults.md), [stripes](stripes.md) and [assistants](evictors.md), 256 threads still made half the misses of a bare probe. The aim was three quarters.

A scratch build stamped each step of every miss and order. It also had switches that took turns every 0.17 s within one run, so that rivals met the same noise.
The link was **simulated**. *Zen 3* is an idle guest with 24 cores for the host. *Zen 5* is 15 such cores of a busy guest. Rates are thousand misses a second, and cores are the daemon's plus the evictors'.

## Before and after

`94f52b2` against `f90c0d1`, three runs of each in turn on Zen 3. The later one has other changes too. The probe ran just after it each time.
The first four rows are `bench misses --duration 1s`, and the next two have 1 GiB.

| Load | Rate | Probe | Miss p99, ms | Cores | The threads' own |
|---|--:|--:|--:|--:|--:|
| 16 readers | 188-196 → 177-180 | 158-167 | 0.25-0.50 → 0.26-0.40 | 7.2-8.2 → 7.4-9.6 | 13-14 → 8-10 |
| 256 readers | 264-282 → **383-403** | 474-490 | 4.1-4.4 → 1.9-2.5 | 13.1-13.2 → 12.8-13.8 | 5.4-5.7 → 6.6-7.5 |
| 16, 30% writes | 63-65 → 66-71 | 85-106 | 3.1 → 2.4-2.6 | 12.6-13.1 → 14.8-15.0 | 7.2-7.3 → 1.8 |
| 256, 30% writes | 47-58 → 52-88 | 103-156 | 12-15 → 7-14 | 12.4-12.6 → 14.1-14.9 | 4.3-5.5 → 1.6-3.2 |
| That with 40 donors | 61-64 → 60-82 | | 9.6-10.7 → 7.1-11.1 | 13.3-13.5 → 15.2-15.9 | 6.2-6.4 → 2.0-3.0 |
| 16 readers, as before Linux 6.16 | 60-63 → **109-126** | 67-89, earlier | 2.5-3.1 → 0.5-0.8 | 6.6-6.9 → 14.8-15.0 | 7.7 → 2.7-2.9 |

The old kernel was imitated by a seccomp filter that fails `process_madvise`. 36 services' access p99 was 55-63 µs before and 56-62 after, on 2.8-3.4 cores.
Sixteen readers slept after each passing burst of assistants, which the next commit mended. Ten readers on Zen 5 made 197-218 before, 188-203 with that fault and 200-209 without.

## Each change by itself

On Zen 5 with 256 readers and 1 GiB, unless a row says otherwise.

| What the stamps showed | Change | Rate |
|---|---|--:|
| Three misses in five waited for a frame under the lock that eviction needs | [A queue outside the lock](../docs/miss-path.md#waiting-for-frames) | 329 → 413 |
| A quarter of the slack waited for its order to fill | An eighth, while frames are short | 352 → 413 |
| Woken threads kept upkeep from its core 28% of the time, as the workers had nearly all the daemon's weight | The two weigh the same. Timed by raising upkeep, and built by lowering the workers | 277 → 315 |
| Choosing a victim waited for memory | Later victims are prefetched | 394 → 413 |
| Each wait for debuggers' writes put the crowd to sleep on the address space's lock | Evictors share it, at most every 2 ms. With writes | 104 → 120 |
| Clean pages waited in orders of moves | Mixed victims wait for two free orders. With writes | 131 → 141 |
| Three orders of slow drops took all the slack | They shrink as assistants come. 16 readers before Linux 6.16, Zen 3 | 84-89 → 101-113 |
| Every flush waited for the spinning threads | Over eight sleep while two assistants work. 16 writers, Zen 3 | 62-66 → 66-71 |
| Orders came in pairs, so the queue kept emptying and no assistant started | One starts when the evictor gets no rest. 16 writers with 2 GiB, in separate runs | 91 → 116-121 |

We had blamed a process's first 128 MiB, which share a stripe. But the benchmark maps its memory at once, so all of it is striped, and the sleepers were spread evenly. Nothing was changed there.

## What failed

| Rival | Result |
|---|---|
| A cheaper queue under the lock, which stops at the first refusal and starts 45 loads at most | 300-340. The queue never emptied, and the lock was held 90% of the time |
| Waking one evictor for each order, not all | No gain on either guest |
| Reading other workers' sockets before new faults | 413 → 386 |
| Evictors yield between moves | A third off the p99 on the busy guest, and nothing on the idle one |
| Short slices for evictors; orders of a third as many moves | No gain. The second cost memcached a tenth |
| Half the workers for 16 writers | The same rate, and a fifth more at the median |

The commit "Try three more ways to speed a crowd" has the second to fourth.

## Writes are still short of the aim

Each written page costs two flushes, and each flush interrupts every running thread, evictors too. On Zen 3 a move took 140 µs and an order 8 ms, so moves held half of the slack.
In some runs of both versions the evictors burn twice the cores for fewer moves. We did not find why. On Zen 5, 256 writers made 130-136 against the probe's 184-195, and 205 without the wait for debuggers, which is **unsafe**.

## A lone miss

Median µs for 36 services on Zen 5, of 28.1 in all. The second row is of misses that met no other.

| Noticing | Our books | Until the reply is read | Opening | Mapping | Resuming |
|--:|--:|---|--:|--:|--:|
| 1.8 | 0.9 | 19.4 | 0.4 | 2.1 | 1.3 |
| | | 18.5: sockets 9.2, the link 7.6, the donor 1.1, tags 0.5 | | | |

So our own code is about 3 µs. The access p99 was 36 µs, where a bare nudged miss had a p67 of 44 and a hinted one 24.
**Over half of the slowest accesses are writes.** A first write takes 38 µs, since its thread gets the nudge's interrupt and then the flush's, and a miss that is written takes 65.
At the 75th percentile of faults, which is near that p99, mapping nearly every page dirty took only 1.3 µs off. A further poller took 3-7 off on Zen 3, for a core, and was not kept. A nudge now skips four system calls if its page has come, which gained 1-4 there.

With no writes, in one run each, the access p99 was 33 µs unmodified, 33 with `farfence_fetch` and 29 with `farfence_read`, against a bare hinted p67 of 22. Their stamps show no step of their own to remove.

## Stores

`bench store --mix --size 256M` on 20 cores of Zen 5, in one run each. Valkey answered 67% of its native queries and loaded in twice the time, on 4.5 cores. Memcached gave 14% and 9.6 times, on 9.7.

Memcached misses 0.6 times a query, and even its reads write to their items, so nearly every page leaves by a move. Four fifths of its native rate would take 300,000 flushes a second, where the probe reaches 120,000.
Its loading is [bound by its hash table's misses](evictors.md#why-memcached-loads-slowly), of which it makes 56,000 a second.

## A restart under sparse heaps

`stalls.py large_host --written-mib 240`, with the heaps filled side by side, on 20 cores of Zen 5, in one run each. The small service waited 0.44-0.46 s, of which the old daemon's exit took 0.31-0.36.
The last of the 47 large processes was served after 3.7 s, because the threads that took them over fought for the fleet's lock at each copy. With 1,024 copies for each hold, that is **0.98 s**.
