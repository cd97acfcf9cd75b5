# A process spins for the daemon only while its CPU is idle

The evictor spins briefly before it sleeps, to save a wake-up, as a calling thread [once did](bugs/own-seccomp-list-kills-malloc.md). The first version yielded in that
spin, and was slow on a busy machine: a sleeper is run as soon as it is woken, but a thread that has yielded waits for its turn.
µs for one write fault and one discard, as median (range) of 7 interleaved runs, at a load average of about 100 on 32 vCPUs:

| Waiting | Unpinned | Pinned to one CPU |
|---|--:|--:|
| Spin with `pause` | 335 (188-622) | 390 (259-482) |
| Spin with `sched_yield` | 243 (90-339) | 76 (65-286) |
| Sleep at once | 95 (70-172) | 136 (112-196) |
| **Yield, but after losing the CPU, sleep for 200 times as long as was lost** | 119 (77-339) | 102 (75-134) |

Resting for the next 256 waits, instead of for a time, gave 285 and 205 in an earlier series: each probe can cost several time
slices. An idle machine, where the spin should pay, was not measured.
