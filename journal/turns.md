# Jobs that thrash together take turns

Two jobs that each need 0.8 of the cache get half each, and both wait for pages nearly all the time. Fair shares cause that, and trading cannot end it.

A job's speed is one over its slowdown. Where speed grows faster than frames do, the job gains by having many frames for part of the time. So the controller compares
each thrashing job's speed at an even share with its mean speed over turns that use as many frames, and lines up those that gain a fifth. Nobody is stopped: a waiting job only has a small quota.

## Results

The floor is the jobs' time in sequence, plus fetching the second job's pages once.

| Time against a sequence | Before | Now |
|---|--:|--:|
| Simulated: two at random over 0.8 of the cache | Over 4 | 1.02 |
| Two loops over 0.75 | Over 4 | 1.01 |
| Zipf over 0.9, and random over 0.7 | Over 4 | 1.02 |
| Four of 0.4 to 0.85 | 3.95 | 0.75 |
| DuckDB: two of 200 MiB in a cache of 256 | 1.97 | 1.12, 1.15, 1.25 |
| Two of 400 MiB in 512 | Half done at 2.8 | 1.27, 1.30 |

The simulated rows are `cache-sim turns --cache 128M --pace 0.25 --seconds 40 --seed 1`. Each DuckDB had two threads, and joined two tables of 2 or 4.5 million rows 20 to 40 times, which takes it 7 to 10 s alone.
They ran on ten cores of a busy AMD guest. The smaller pair's figures are from builds along the way, and its first is of one that began no turn. Most of the loss is the 2 to 5 s in which the thrashing is found, so longer jobs lose less.

## What a real join needed

The first version met the target in the simulator, and did nothing for DuckDB.

| What went wrong | Mended by | The turn then began after |
|---|---|--:|
| The daemon times about a third of a sleeping thread's wait, so a job that was four times slower seemed 1.5 times | Running time from processor time, and a factor on the timed wait | Never |
| Victims that are freed never return, so the curve promised little from more frames | No curve lies above a line to zero at the job's written size | 9-15 s |
| A hull of smoothed curves lies well below the mean stall | Scaling it to the stall that was seen | 5 s, but 11 s for the larger pair |
| The hull ended before that line reached zero. And a job whose rival had won frames seemed not to have filled its share | Adding the line's ends, and counting the jobs' frames together | 2-5 s |
| Between queries the first job's frames went to the other, and it then evicted 5,000 pages a second of its own. The larger pair took 1.32 to 1.46 | Its peak of the last 10 s counts as used | |

## What failed

Judging each job at its best size lined up three graph services of no stated class. Each would have gained a little at 1.4 shares. But the first then grew for as long as it was slowed, and the last missed 15% instead of 2%.
A job is now judged at the size that it would really be given.

## Limits

- The factor of three is from a machine on which interrupts are dear. Where they are cheap, jobs that are slowed less than twice may take turns, and gain nothing.
- Jobs that only sweep in order have flat curves, and take no turns. Nor do jobs that thrash inside one cgroup while the cache has room.
- A line does not outlast the daemon. It forms again in seconds.
