# Fault tests made strict again

Several fault tests had been loosened after a failure. Each excuse could hide a defect, so we removed it and looked at what failed.

| Excuse | Now | What it had hidden |
|---|---|---|
| Recorders that fork were not sampled | They are | A child took its parent's reservation: [owners.md](owners.md) |
| Up to 96 pages after a free | `evictions.py` traces the evictor, and has the kernel count after every eviction | Nothing |
| Clean recorders slept 1.1 s | No sleep | A reader took up an abandoned writer's stream, see below |
| Mending could pull any number of pages | Exactly the torn ones | Nothing |
| Any grant would do after a donor was added | Over 4 MiB, and at most 4 before | Nothing |
| Larger donors, and 2 s for one that returns | 512 MiB, and 1 s | A donor that was down was not asked before a refusal |
| A session for each test, and a larger share | `scripts/test starved` has neither | No broken promise |

## The failure in one run of 96

The mending test passed 100 times without its sleep, so we looked for the cause in place of the symptom. A sweep that only read a clean program wrote pages back in 3 runs
of 94, once 112 of them. The daemon's trace showed the sweep continuing a stream that a writer had left 0.3-0.7 s before, and getting its next batch
writable. A torn page in that batch needs no mending until it leaves. A stream that has stopped while others go on now forgets that it was writing (b5fa80b).

## A donor that was down

Heartbeats to it are half a second apart, and a refusal did not wait for the next. It now does for six quick ones and 200 ms (036e106). That is
the price of each refusal while a donor is really dead. The tests for an allocation and for a fork both failed before.

The soak's small donors rightly refuse a fork while one is down and another drains. So `room.py` judges their refusals, and one roomy fleet admits none.
All nine fleets passed, on one seed for 40 s each.

## The starved form

It ran twice on two cores that other work also used, in 17 and 14 minutes. Each time one test failed, of 194 and of 208.

| Failure | Cause |
|---|---|
| A recorder's first allocation was refused, with its donors empty | Inferred: other donors on the machine had promised all of `/dev/shm`. An unrelated cluster was refused in the same minute. The second run had a tmpfs of its own |
| Status reported a long wait, but for a fault where the test expected a frame | The program had been set aside for the pool that the test froze: [half-speed.md](half-speed.md) |
