# A scan's pages are dropped in pieces

**Problem.** On a full host, [a slow query](who-takes-the-core.md) waits longest behind a scan's evictor, though those use only 0.4 cores in all.

**Outcome.** The miss p99 is a fifth shorter, and the query p99 by 5-10%. **The target of twice native is still missed, at about seven times.** Nothing was gained on a busy machine.

**Method.** The guests had 32 Zen 3 vCPUs and Linux 6.18, and ran nothing else. The link is **simulated**, and times are µs. Rivals took shuffled turns of 80-120 ms within one run of `bench full-host --warm-up 4`,
and had 2-5 s each. Rivals that should not differ still do so by about 4% in a quiet run. The commit "Keep the rivals of dropping in pieces" has the scratch code, and each series.

## The cause

Of the services' wake-ups, 85-90% are on the core where the thread last ran, even though 13 cores are idle. So a query meets whoever else lives there.
It preempts an evictor when it wakes, but we infer that it hands the core back at its first fault, which calls the scheduler. The evictor then keeps it until its system call ends.

The scans' evictors made 900 such calls a second, of 300 clean pages each. Four fifths of their time was in stays of over 200 µs, and [their offers of the core](services-tail.md) came only between calls.

## The design

While services miss, such an evictor drops a long run 32 pages at a time, and offers its core in between. The daemon asks for that by a flag in the channel, which an earlier release leaves unset or ignores.
Scattered pages still leave in one call, and so do those of a job whose frames a reservation waits for.

| Five runs, in turns | Whole runs | Pieces of 32 |
|---|--:|--:|
| Cores stolen | 0.24, 0.42, 0.04, 0.27, 0.02 | |
| Query p99 | 1,129, 1,648, 1,016, 1,178, 903 | 1,042, 1,232, 906, 1,135, 830 |
| Query p97 | 803, 951, 727, 796, 672 | 758, 829, 684, 760, 625 |
| Miss p99 | 422, 456, 395, 429, 400 | 334, 350, 316, 339, 304 |
| Mean wait behind those evictors, near the query p99 | 151, 76, 216, 128, 224 | 62, 52, 83, 45, 79 |
| Scans, GiB/s | 1.13, 1.13, 1.25, 1.33, 1.43 | 1.15, 1.14, 1.24, 1.33, 1.45 |

Whole builds then alternated three times, the old one first. No answer was wrong. The hypervisor stole under 0.06 cores, except 0.13-0.26 where marked †.

| | Before | After |
|---|--:|--:|
| Beside scans: query p99 | 901, 999, 942 | **918**, 893, 836 |
| Miss p99 | 369, 397, 377 | 299, 303, 295 |
| Access p99 | 81, 88, 86 | 85, 84, 81 |
| Scans, GiB/s | 1.24, 1.05, 1.16 | 1.11, 1.16, 1.27 |
| Cores of the host daemon | 6.5, 6.7, 6.7 | 6.7, 6.6, 6.5 |
| Cores of the added threads | 0.62, 0.68, 0.64 | **0.73, 0.71, 0.70** |
| As a donor dies: query p99 | 918, 999, 959 | **1,130**†, 918, 893 |
| Miss p99 | 365, 393, 389 | 344†, 315, 320 |
| `--busy --size 128M --job-size 256M`: query p99 | 3,506, 3,604†, 3,604 | **4,391**, 3,277, 3,539 |
| Miss p99 | 422, 590†, 459 | **639**, 418, 418 |
| `--services 4 --jobs 1 --size 32M`: query p99 | 967, 983, 942 | 836, 819, 819 |
| Their native one | 141, 180, 121 | 130, 121, 122 |
| The scan, GiB/s | 1.28, 1.14, 1.27 | 1.28, 1.31, 1.35 |
| Beside four DuckDB joins: query p99 | 860, 1,032†, 909 | 893, 885, 877 |
| Joins in 4 s | 19, 20†, 18 | **16, 18, 17** |

**Joins lost about a tenth, and their neighbours gained nothing.** We infer that this is each piece's TLB flush, which interrupts all of a join's threads. So pieces are now only for a scan in which no other thread has faulted for 100 ms.
That rule came after these runs, and **was not timed.** In 2 s of `strace` on a loaded machine, a scan's evictor then made 15 calls of `madvise` for each order, and a join's 2.6. A job whose threads spin reports no thread, and counts as having one.

## What gained too little

This is one quiet run, in which the unchanged product had 993.

| Rival | Query p99 | Verdict |
|---|--:|---|
| No test for holders in services; in jobs; in either. **Unsafe** | 1,017; 948; 928 | That bounds what rarer RCU grace periods can gain. Services made 272 such calls a second, and scans 2, beside 41 tests by the block |
| Dirty pages gather for 2 s, not 20 ms | 1,054 against 1,088, in another run | It spared a fifth of the tests |
| No tests by the block | 1,031 | |
| Services' pages are always writable | 935 | That bounds any prediction of first writes. A query near the p99 has 0.3 of them |
| Evictors have a slice of 0.1 ms | 991 | |
| And `SCHED_BATCH`; with that slice for services too; with both for all batch work | 1,422; 994; 1,009 | The first is unexplained |
| That slice, and `SCHED_IDLE` | 954 | |
| A thread wakes on the core of a service that has waited 30 µs, to make the scheduler choose again | 1,046 | |
| Scans' orders wait for 512 pages | 1,074 | The wait behind their evictors doubled |
| Each service keeps to one core | 2,371 | It waits behind pollers |
| Evictors and the services' upkeep keep to two cores | 830 | [As before](who-takes-the-core.md#keeping-others-out-of-the-way), it would bound all eviction. It shows that removing them gains a sixth at most |
| That, with no tests and no first writes | 836 against 1,088, in the other run | |

| On top of pieces | Query p99, and without | Verdict |
|---|--:|---|
| Pieces of 64, with an offer every 15 µs; scattered pages split too | 1,044 and 1,391; 1,152 and 1,279, against 1,152 and 1,109 | Noise. Those three also let an evictor lose 2 ms before it spaces its offers |
| An offer after every piece | 1,093 and 1,364, against 1,042 and 1,232 | |
| A nap of 100 µs after an offer is taken | 1,645 against 1,369, with 0.7 cores stolen | |
| Evictors have nice 19 | 1,304 against 1,369, in that run | A program's own threads could then starve its evictor |
| The services' upkeep offers its core after each visit | 842, 1,124, 808 against 906, 1,135, 830 | The wait behind it vanished, but the gain is within the noise. **Try it next** |
| It never lingers | 927, 1,122, 856 | |
| It has ordinary precedence; only an ordinary slice | 859, 1,030, 838; 889, 1,190, 834 | |
| It offers, never lingers, and has ordinary precedence | 854, 1,011, 786 | 5-11%, but it would fall behind on a starved host, which was not tried |

## What stands in the way

| Quiet, with pieces, in the two runs with no steal | Query p99 |
|---|--:|
| As measured | 906, 830 |
| Less all time without a core | 522, 497 |

- **The misses themselves** are four times native before any wait for a core. A query near the p99 has 3.2 of them, one after another. Only [looking ahead](../docs/look-ahead.md) overlaps those.
- **The rest is spread thin.** Near the p99 a query waits 80-120 behind other services, 80 behind scans' evictors, 40-60 behind the scans, 35-55 for a halted vCPU, and about 30 each behind services' evictors and upkeep.
  Each wait that is removed lets the others into the tail. The daemon's `stalls` and `controller` threads have 0.04 cores in stays of over 200 µs, and were left alone.
- **On the busy machine, the kernel does not move a preempted thread.** One that `--busy` preempts waits 2.7 ms at the median, and a whole theft takes 3.2. Native services wait 2.8-3.2 too, with 21 cores idle.
  We had guessed that our pollers hide such a core from the load balancer, but a busy loop beside native services changed nothing. Their p99 escapes only because their queries are short: they were preempted a fifth as often.
  Those were single runs with 0.9-1.4 cores stolen. Moving every waiting thread by its affinity gave 2,318 against 5,062, and [cannot be the default](threads-without-a-core.md#why-it-is-not-the-default).

## Read misses are still slower than 0.6.1's

[That loss](figures-after-goals.md) is still untraced. It needs no crowd: with `bench misses --threads 3 --writes 0 --size 256M`, on ten cores of a loaded Zen 4 guest, the median miss took 56, 55, 56 and 53 µs against 53, 51, 53 and 51, in turn.
The hypervisor stole 0.3-1.9 cores, and more from the new build in three pairs. Profiles there could not be compared, since 0.6.1 had stopped polling.
