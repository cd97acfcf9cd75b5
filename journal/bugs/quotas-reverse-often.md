# Quotas of steady programs reverse many times a minute (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** 48 programs with steady, uneven loads share 512 MiB. After 70 s, the worst quota still reversed 13 to 21 times a minute, by about 1.7 MiB. On 0.5.0 it did so once or twice. Hit rates were not measured.

**Cause.** We first suspected [judging by benefit](../benefit.md), but a simulated trace showed the controller's quota standing still while the ledger's target moved. A process asks for frames only as it fills them.
Its demand rose by 64, 128 and 256 frames, which is the 1.7 MiB, and fell back to what it had taken after a second without asking. A service that grows slowly does that at every step.

**Fix.** Within its quota, a process keeps the target that it was offered for a minute after it last grew.

**Cost.** Up to an eighth of such a quota can stand empty for that minute.

**Still open.** On real daemons, on an overloaded machine, the worst quota reversed once in a minute in one run, and five times in a second, on later code. That was not traced.

**Tests.** `Controller.ReversesTheQuotasOf48SteadyProgramsOnceAMinuteAtMost`, in simulated time. In its three minutes the worst quota reversed six times without the fix, and twice with it. The expected failure is `test_the_quotas_of_48_steady_programs_settle`, in `tests/faults/cache/test_fair_shares.py`.
