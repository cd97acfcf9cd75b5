# Whose frames a job may take

The controller had been taught one shape after another: scans, scans that fit, scans that pin, children of `fork`. Four plain shapes still cost an unreserved
service most of its pages. We added them to `bench quotas` as `shapes`, with `shuffled` scenes that a seed draws, and `gainers` for the jobs' side.

The rule is now that **a service's frames count as used until probes show otherwise, and a job gets them only for a gain that has been measured**.

## What each part gains

Simulated, 128 MiB, seed 1, `--pace 0.5 --settle 20 --seconds 60`. Cells are the service's misses in its worst second, in percent. Each row leaves one part out, by switches that were not committed.

| | Forked workers | 48 columns | Buffers of 256 KiB | Buffers of 4 MiB | Stopped job | Worst of 8 shuffled |
|---|--:|--:|--:|--:|--:|--:|
| Before | 33 | 33 | 85 | 95 | 100 | 102 |
| **Now** | 0.5 | 3.7 | 0.5 | 0.6 | 0 | 0.5 |
| A job's floor is as easily had as before | 0.5 | 33 | 0.5 | 0.6 | 0 | 18 |
| It is harder to get, but comes all at once | 0.5 | 32 | 0.5 | 0.6 | 0 | |
| A worker claims only what it has faulted in | 33 | 3.7 | 0.5 | 0.6 | 0 | 35 |
| Frames for read-ahead and buffers do not count | 0.5 | 3.7 | 84 | 95 | 0 | 102 |
| A service still gets the trial for scans | 0.5 | 6.3 | 2.9 | 0.6 | 0 | |

Only displacing the stopped job changes its column. A figure can pass 100 because read-ahead counts.

Six seeds that we had not looked at gave 48 more scenes, and the worst second of any was 4.8%. On real daemons, on an overloaded machine, the five shapes gave 0.1 to 0.6% in one run.
At a tenth of the pace on 256 MiB, the 48 columns cost 9% in one second.

## Floors did the harm, not trades

In a trace of the 48 columns, a frame was mostly worth several times more to the service than to a job, so trades took little. Floors skip that comparison. A job with 700 pages that it
reused had a floor of 7,424, from a curve that promised to save two thirds of its misses there. A few hundred pages say nothing of a size ten times larger.

So our first try, to ask more of the curve, failed: a guess passes any threshold. What works is to let the floor rise only as far as the job has filled its frames with pages that it reuses, an eighth at a time.
Each step is then measured, and the floor falls again if the gain does not come.

Both conditions apply only while some service uses more than its fair share. Otherwise the jobs' shares can be had from each other.

## What it costs jobs

Misses of the job and of the service, in percent, from `gainers`. Sizes are in caches. "No floor" is the simpler rule, under which a job beside such a service has only what it outbids.

| Job | Service | Before | **Now** | No floor |
|---|---|--:|--:|--:|
| Random over 0.4 | Random over 0.7 | 0.1, 19 | 0.1, 18 | 11, 10 |
| Random over 0.8 | The same | 39, 30 | 45, 23 | 66, 0.2 |
| Random over 1.5 | The same | 67, 30 | 84, 0.2 | 84, 0.2 |
| Zipf over 2 | The same | 17, 30 | 24, 0.2 | 24, 0.2 |
| Random over 0.4 | Random over 2, ten times as fast | 0.1, 72 | 0.1, 72 | 0.1, 72 |
| The same, at a twentieth of the pace | The same | 0.2, 72 | 0.2, 71 | 96, 52 |
| Random over 1.5 | The same | 67, 76 | 99, 52 | 99, 52 |
| Zipf over 2 | The same | 17, 76 | 31, 57 | 43, 53 |
| Loop over 0.75 | 0.8, of which 0.1 is hot | 37, 1.4 | 37, 1.4 | 37, 1.4 |

A job that would fit its share keeps it. One that a share would spare a third of its misses loses it, and misses up to 1.8 times as often. "No floor" did no better in `shapes`, and starved a slow job that fits.
Any user may state the latency class, so we kept the floor.

## The other parts

- **Buffers.** An earlier attempt added read-ahead's frames to a service's claim, and it still sank. The curve must be shifted by those frames too, or the controller sells them. And a service that fills buffers counts as
  filling for ever, so its pages count while it fills.
- **Workers.** A worker keeps the frames that it has, unless its probes go unanswered. It still gets frames for its copies only after other runs' reused pages, so forking takes nothing from those.
- **A stopped job** cannot give pages up, so they become its debt, as they do for a new reservation, if the host has the memory.

## What failed

- Raising a service's quota to its resident pages before any job got a spare frame changed nothing in any scene. An unprobed page is already presumed to return, so the service bids highest. We took it out.
- Trusting reserved services in the same way failed three fault tests on real daemons. One that filled its reservation claimed frames beyond it at an unreserved neighbour's cost, and another overfilled the cache by displacing a stopped job.
  Trust in new memory, and the displacing, are now for services with no reservation.

## Wider scenes found three more holes

Those scenes had one kind of service, and three jobs at most. `varied` also draws how a service reads, its pace over a factor of 16, a small reservation, and up to eight jobs with threads, workers or buffers.
In 8 of its first 32 scenes the service missed over 5% in some second. The rule had bound only floors, so we made it bind every way in which a job comes by a frame.

Simulated, 128 MiB, seeds 2 to 4, `--pace 0.5 --settle 20 --seconds 40`. Each row leaves one part out, by switches that were not committed.

| | Scenes over 5%, of 24 | Worst second, % |
|---|--:|--:|
| Before | 7 | 95 |
| **Now** | 0 | Under 5 |
| A job's proof may rest on pages that are only presumed to be used | 1 | 9.7 |
| Trades and spare frames go by speed alone | 2 | 31 |
| A reserved service's buffers do not count, and it gets the trial for scans | 5 | 95 |

- **Presumption.** An unprobed page is presumed to return, which protects services. It also gave a job that had just forked a steep curve, and so a whole share for ten seconds. A job's proof now comes from a second curve, which presumes nothing.
  That curve also counts the pages that it reads ahead, so a job that is mostly a scan proves little, whether or not it is called one.
- **Trades.** A graph service with a few thousand touches a second was slowed by 2% at 16% misses, so a job that gained 5% outbid it. Its p99 was ruined all the same. Whether a service uses a frame is now judged by its share of misses, and no price buys such a frame.
  In `gainers` only the last row changed: the loop misses 70% instead of 37%, and the mostly cold service 0.3% instead of 1.4%.
  In `swinging`, with seed 7, the unluckiest loop is now 5.7% slower than under an equal split, against 4.9%. That misses the target of 5%.
- **Buffers.** They now count for any service that has lately freed memory. One that only fills its reservation still claims nothing beyond it.

Seeds 11 to 14, which we had not looked at, gave 32 scenes with a worst second of 4.2%, and at most three reversals of a quota. Seeds 5 and 6 had one scene at 5.2%.
On real daemons, on an overloaded machine, eight scenes gave 0.3 to 2.6%, and one 6.7%. That service had started after its six jobs, and we did not trace it.

## What remains

- The gauge still tells scans, filling and idleness apart, and the ledger ranks by that. Those act within a tick, where a measured gain takes seconds, and they protect programs that state no class.
- Frames that no quota needs are still not held. They changed hands up to 8 times in 40 s of those scenes, against 25 before.
- A service of the latency class that only sweeps memory that fits keeps it.
