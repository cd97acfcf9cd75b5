# Four things that seemed slower than in 0.6.1

| Suspected | Found |
|---|---|
| A C++ service with 90% local, at half speed | The benchmark's donors took its cores. On 32 cores it is as quick as native |
| Writers' miss p99 | A fifth to a third longer. **Not traced,** and the earlier explanation seems wrong |
| `outgrow` | Up to a third slower, probably for `malloc`'s settings, which we keep off |
| Node's query p99 | Not shown either way |

No change here makes the pager quicker. The work also found [a restart that cost a service pages](#a-tick-during-a-takeover).

**Method.** 6bac9ee0 and the new code took turns three times, with one benchmark program, on a fresh guest with 32 AMD vCPUs. The link was **simulated**, and no answer was wrong.
A scratch build had a switch for each suspect. † marks a run in which the hypervisor stole over a quarter of a core, or which was next to such runs.

## The service at half speed

`bench saving c++`, cut short after 90%. Three ran side by side on ten cores each, one of them with `--wait sleep`, and then one on all the cores.

| Slowdown with 90% local | 0.6.1 | New |
|---|--:|--:|
| 32 cores | 1.01, 0.98, 0.98 | 0.90, 0.95, 0.92 |
| Ten cores | 1.42†, 1.98†, 1.52, 1.77, 1.64, 1.52 | 1.94, 1.78, 1.87, 2.03, 2.07, 2.11 |
| Ten cores, sleeping | 1.64†, 1.59, 1.58 | 2.02, 2.22, 2.12 |
| Misses a second, on 32 cores | 1,660-1,770 | 1,740-1,810 |

Both builds miss alike, which clears dense blocks, gathering, zeros and warming. And a thousand misses a second cannot cost 80,000 queries.
The threads' processor times showed what does. A donor's reader polls for 10 ms after each read. So the three took up to 2.5 of the ten cores in the far twin's turns, and none in the native twin's.

`saving` now gives donors a quarter of the CPUs, as `full-host` does. On ten cores of a busy machine that took the slowdown from 1.71 to 1.13, in one run each. `store` and `service` still share their cores with donors, so run them on a whole machine.
We did not trace why the new donors cost more on shared cores than the old. Their [stand-in](lost-cores.md) is one more thread, which took a fifth of a core in one trace.

The benchmark takes about 5 s for each share, and tries up to eight, until the slowdown passes 1.3. So a build that does well takes longer, and to outlast 40 s showed nothing.

### Memory saved by a goal

That has not been shown to improve. We had no quiet cores for `--by-goal 22s --rounds 21`, and 0.8 to 13 were stolen.

| On ten cores | Saved | Slowdown by its twin | By the daemon's count |
|---|--:|--:|--:|
| C++ | None | 1.01†, 1.08† | 1.14, 1.24 |
| Valkey | None | 1.30†, 1.19† | 1.01, 1.04 |

On full cores the count takes in a woken thread's wait for a core, while other threads do useful work. We infer that a goal is therefore too careful with a service whose threads outnumber its cores.

## Writers' miss p99

[The last entry](gathered-pages.md#against-061) put it down to longer pauses. `bench misses --size 1G --threads 16 --writes 0.3 --duration 1s`, without the runs in which over a core was stolen:

| | Thousands of misses a second | p99, µs |
|---|--:|--:|
| 0.6.1 | 73†, 82, 84 | 1,114†, 836, 786 |
| New | 85, 87, 90 | 999, 1,049, 1,008 |
| Gathering 96 pages, in place of 160 | 85 | 975 |
| Gathering 64 | 84, 85 | 942, 991 |
| Pauses of at most 90 moves, which share one test | 85, 81 | 999, 1,098 |
| The same, 150 µs apart | 86, 75 | 1,049, 1,212 |
| Of at most 60 moves, 150 µs apart | 89 | 1,008 |
| No assistant in a process that pauses | 87, 85, 86 | 1,016, 1,065, 1,040 |

Nothing moved it by more than 6% for the better, so nothing is kept. We did not count the pauses in these runs. So either their length is not the cause, or this guest made few. Count them first next time.
The commit "Try sharing an order's moves among several short pauses" has the sixth row's design, and the next takes it out.

## `outgrow`

`bench habits --with glibc --only outgrow --duration 300ms`, in times native.

| | Quiet | With stolen cores |
|---|--:|--:|
| 0.6.1 | 5.9, 5.7, 7.8, 5.8 | 6.4, 6.4 |
| New | 7.8, 6.1 | 10.3, 6.4, 9.0, 7.8 |
| With 0.6.1's settings of `malloc`, for both twins | 6.0 | 7.4, 5.4 |
| Without telling the kernel of the break; unsafe | 5.7 | 10.6, 9.6 |
| Without dense blocks | 8.6 | 7.7, 8.4 |
| Without filling a discarded range again | 8.1 | 8.5, 8.6 |
| Without gathering | 6.6 | 8.0, 9.3 |

Like runs differ by a third, and both builds make 6,000-8,200 faults a step and move 155-180 MiB. The old settings did best overall.
Without them glibc trims its heap after each step, and grows it again in small steps, each an errand for the evictor. The settings made appending to larger columns [fetch thirty times as much](habits.md#mallocs-settings), so they stay off.

## Node

`bench service node --local 0.5 --duration 1s --rounds 2 --only paced`. The stolen time of these runs was not kept.

| | 0.6.1 | New |
|---|--:|--:|
| Query p99, s | 1.16, 1.54, 2.13 | 1.83, 1.48, 2.92 |
| A collection, s | 0.96, 1.34, 1.47 | 1.26, 1.32, 1.84 |
| Misses a query | 62, 52, 50 | 51, 47, 39 |

The p99 is about the longer of two collections, so one run of each shows nothing. The ranges overlap, though two of three pairs are worse. The new code misses less.

## A tick during a takeover

`test_a_service_keeps_its_pages_from_jobs_through_a_restart` failed once under load, when its service lost 3.8 MiB. In 52 more restarts, some on one core, it lost 0.8 at most.

The controller left a process's claim alone only until its first page had been entered. That was right while a new daemon entered them all at once. Now it goes extent by extent, and a tick in between took the pages so far for all that the service used.
Jobs got the rest until the next tick. The larger the service, the longer that lasts.

The claim now stays until the rebuild has ended, which is noted before the pages are counted. With 25 ms added to each step of the rebuild, two of eight restarts had cost 2.6 and 3.2 MiB, and then none cost over 0.3.
In the cache's simulator, `ServiceKeepsItsFramesWhileANewDaemonEntersItsPages` lost a sixth of its frames each time.

## Young curves after a restart

With that mended, the same test failed again, in one run of 20. So we do not know which cause its first failure had. In 177 traced restarts nothing showed.
We guessed that jobs took the service's free frames before it had asked for them, but to delay its first turn by 60 ms cost it nothing. Nor was it a trade on the service's own young curve, since to forbid those changed no figure.

The simulator showed it. Two seconds after a restart, a job that reads at random has so few returns that its flat curve passes for steep. It has then *proven* a need, and its floor comes out of the service.
So for 40 epochs after a service beyond its fair share is taken over, no job proves more than its quota.

| Simulated restarts that cost the service over 3 MiB of 100 | Before | After |
|---|--:|--:|
| Within 3.5 s | 76 of 300 | 0 of 300 |
| Within 20 s | Not run | 1 of 80 |

That this is also the real test's cause is inferred, from the size of the loss. The price is that a job which truly needs more waits those epochs, which are 10 s in a small cache and 40 s in 64 GiB.
A *new* job's curve is as young. In a quarter of the real starts the service was 3-5 MiB short before any restart, probably for that reason. That is left as it is.
