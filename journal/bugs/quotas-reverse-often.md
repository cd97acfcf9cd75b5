# Quotas of steady programs reverse many times a minute (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** 48 programs with steady, uneven loads share 512 MiB. After 70 s, the worst quota still reversed 13 to 21 times a minute, by about 1.7 MiB. On 0.5.0 it did so once or twice. Hit rates were not measured.

**Cause.** We first suspected [judging by benefit](../benefit.md), but a simulated trace showed the controller's quota standing still while the ledger's target moved. A process asks for frames only as it fills them.
Its demand rose by 64, 128 and 256 frames, which is the 1.7 MiB, and fell back to what it had taken after a second without asking. A service that grows slowly does that at every step.

**Fix.** Within its quota, a process keeps the target that it was offered for a minute after it last grew.

**Cost.** Up to an eighth of such a quota can stand empty for that minute.

**Turns had two more causes.** On an overloaded machine, misses are slow enough for these jobs to take turns.

- What a job had yet to fill of its turn was lent to all the others, and taken back piece by piece. It is now kept for that job while it misses. A first version kept it for a stopped job too, and a newcomer then starved.
- The job that gets what is left followed every change of the pool. Once it has had to give way, it now grows no more until it moves up in the line, or all its need fits. Without that exception, another model saw a job stay 9-19 times slower after a brief reservation. The figures below are from before it.

Frames by which a job's need is overrated now stand empty for its turn.

| Real daemons, three busy cores, two runs of 130 s each | Worst quota's reversals | All 48 |
|---|--:|--:|
| Before | 5, 3 | 62, 56 |
| With the first change | 7, 6 | 30, 33 |
| With both | 1, 3 | 4, 20 |

The machine's load fell from about 80 to 50 meanwhile, and the first of the last runs may have had no turns.

**Still open.** A job that takes turns rose and fell three times within seconds, as those ahead of it left the line.
A job whose quota has turned twice within a minute now joins no line, and after a fall grows only at the front (`Turns.DoNotLetAQuotaFollowAPoolThatKeepsSwinging`).
That is not all: on four busy cores the cluster's test then passed once and failed once, and the failure was not traced.

**Tests.** `Controller.ReversesTheQuotasOf48SteadyProgramsOnceAMinuteAtMost`, in simulated time. In its three minutes the worst quota reversed six times without the fix, and twice with it. `Controller.NorMoreOftenIfJobsTakeTurns` gave five and one. `Turns.DoNotLetTheNextInLineFollowEveryChangeOfThePool` has the last cause. The expected failure is `test_the_quotas_of_48_steady_programs_settle`, in `tests/faults/cache/test_fair_shares.py`.
