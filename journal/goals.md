# A service states its slowdown

## The problem

To size a service, an operator had to restart it under a limit, suffer that, and repeat `explain` and `set`. The curve that those use is good to a point or two of misses, and only near the present size.
A goal of 5% at 50 µs a miss is 1,000 misses a second for each busy core, which is often under a tenth of a point. So the curve cannot find that size.

## Feedback, with no curve

Twenty times a second, `Goal` compares the run's waits with its processor time. Below 0.7 of what the goal allows it takes frames, and above 0.85 it adds them, 16 for each miss of difference.

- **A page that leaves can be missed only once.** So steps that are in proportion to the unspent waiting bound what the search costs. With a gain of 1 the cost could never pass the goal, but a cold service would shed only 4 MiB a second.
  With 16, a whole step of hot pages costs half a second of the allowance.
- **Steps are 50 ms apart, and not an epoch.** One step over a cliff stalls the service until the next. An epoch of a second would be twice a window's allowance.
- **Processor time, and not the clock.** By the clock, a service would shrink at night until each request was several times slower.
- **The band** keeps the size still while the price of a miss wanders.
- **Each new spell over the goal halves the lower edge,** which doubles again in 40 good windows. A service that reads all its pages once a minute so missed 1 window in 6 at first, and under 1 in 20 after twenty minutes.
- **New memory is added to the size,** with a lead for what is about to be filled. To lift the ceiling while a process fills would never shrink one that appends to a log.

The size is a ceiling even if nobody wants the frames, since coming down gently takes minutes and a job cannot wait for that. Pinned pages lift it, or the guess could kill a process.
In the controller the size, and an eighth more, acts as a reservation does against jobs. That is more than a plain service gets, so it counts towards `user-reserve-limit`.

These were reasoned, and only the shipped constants were run. No gain was measured by itself.

## Simulated

`cache-sim goals --seed 1`: ten minutes beside a scan and a random job, with 20 µs of work for each touch, and a goal of 1.05. No window was over it.

| Service | Worst window | Second half | Saved |
|---|--:|--:|--:|
| Graph | 1.033 | 1.031 | 49% |
| Uniform | 1.034 | 1.032 | None |
| Zipf 1.2, whose load swings tenfold | 1.035 | 1.031 | 21% |
| A hot set that moves and doubles | 1.042 | 1.025 | 28% |

A third of the allowance goes unused: the band, and a fifth that is added to each wait for what nobody times.

## On real processes

`bench quotas goals --seconds 70 --cache 256M` ran twice on ten cores of a machine with a load of 70 to 120. Misses took 45 to 440 µs. **Of 28 windows, 11 were over the goal in the first run and 7 in the second,** so the target was missed there.
In the second run the daemon's count agreed with the threads' own clocks to about a point, except in windows that were over.

| Windows over, in the second run | Why | Changed since |
|---|---|---|
| The first of each service, at 1.05-1.09 | It had loaded beside a job, and lost pages before it had a quota | Until it is first measured, it claims all its pages and is warmed |
| Three of the service whose load swings, up to 1.15 | At a tenth of the load its cores sleep, and a miss costs two to four times as much. Its few misses grew it too slowly | After a second over the goal, it grows by up to 8% a second, and is warmed |

The other three services kept all 18 of their later windows. The run after those two changes shared its cores with the full tests, and shows nothing. So they are tried only in the simulator.

## Memory saved

`bench saving PROGRAM --by-goal 22s --rounds 21`, at full load beside two scans, over the simulated link. Three benchmarks ran side by side on a quiet guest with 32 AMD cores, with ten cores each. One run each, and two for C++.

| Program | Saved | Slowdown by its twin | By the daemon's count |
|---|--:|--:|--:|
| Valkey | 23% | 1.06 | 1.07 |
| DuckDB | 3% | 1.04 | 1.07 |
| C++ graph service | None | 1.24, 1.07 | 1.03, 1.03 |
| JVM | 15% | 1.63 | 1.06 |

memcached was not on that machine. With fixed sizes instead, 90% local slowed C++ 1.8 and 2.0 times, the JVM 2.0 and DuckDB 1.5, and with everything local they were at 0.98 to 1.18.
[0.6.1's C++ figure](baselines-0.6.1.md) at 90% was 1.01-1.03, on all 32 cores. [The donors' polling on those ten cores](slower-than-0.6.1.md#the-service-at-half-speed) explains that, and is in the twins' slowdowns above too. That service's heap also grows by a tenth after it is weighed.

**A half is out of reach for these.** What can be far is the memory that a busy core touches under 1,000 times a second in all, and at full speed these programs sweep their 128 MiB far more often.
The graph in the simulator saves a half because it works for 20 µs between touches.

**The count understates a JVM.** Probably a thread that waits in a pause holds up all the others, whose waits nobody sees. The cores that the daemon takes from a busy service are not counted either.

## What failed

- From all-local, 25 s of a goal saved nothing for C++ and Valkey. The pager sees no hits, so it must miss each hot page once to learn it, and the goal pays for about a thousand of those a second. The benchmark now first runs for 3 s at half size.
- A goal does not close [`running-service-keeps-cold-pages`](bugs/running-service-keeps-cold-pages.md). That test's service uses 0.3% of a core by our estimate, so 5% allows three misses a second.
