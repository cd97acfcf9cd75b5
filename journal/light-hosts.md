# What a lightly used host costs

**Problem.** `tests/scale/one_machine.py light` runs 300 hosts and 40 donors, with 200 accesses a second on each host, half of them writes. That took 19.5 of 32 cores, and should leave half idle.
We suspected heartbeats, trials and lingering pollers. While the fleet keeps up, it is none of them: nothing polls in so large a local fleet, and the threads that send heartbeats and trials took 3%.

The cost is wake-ups, at 25-60 µs each on these guests, with cold caches. No function of ours has 2% of the profile. These are the scheduler's counts for 75 hosts and 10 donors
on a guest of eight Zen 5 CPUs, in two runs of each build.

| Threads | Turns a second for each host, before | After | Cores before | After |
|---|--:|--:|--:|--:|
| Urgent workers: 150 misses of two turns, and first writes | 390 | 370 | 1.7-1.8 | 1.4-1.8 |
| The program | 460 | 460 | 0.8 | 0.7-0.9 |
| Donors' urgent threads | 175 | 165 | 0.5-0.6 | 0.5-0.6 |
| Bulk workers, evictors and donors' bulk threads | 305 | 175 | 1.2-1.4 | 0.8-0.9 |
| The standby | 160 | 20 | 0.3-0.4 | 0.04 |
| Heartbeats, trials, the controller and other timers | 35 | 35 | 0.2 | 0.1-0.2 |
| All | | | 4.9-5.1 | 3.7-5.0 |

- **The standby** looked after workers that could hold up nobody. With one process it now looks every 50 ms (b13fbb8). That helps such fleets, and no full host.
  The same commit spares each sleeper a read of its bell.
- **Evictions** of a batch process with under 8 MiB went eight pages at a time, and now go 16 (c99b556).

At full size, on 32 Zen 4 CPUs that other work shared lightly, one run took **15.2 cores**, with every program at its 200 accesses a second and warm after 2 s.
Two runs beside heavy work took 13.0 and 14.8 against 15.7 and 16.7 before, but their programs fell behind.
What is left is four or five wake-ups for each miss, in the program, the host and a donor. Only polling would remove them, and 340 nodes cannot poll on 32 cores.

## A fleet that starves does not recover

In the run of the older build that followed, programs made 52 accesses a second on 28.7 cores, and the threads that send heartbeats took 12 of them. This build does the same with 200 hosts and
40 donors on eight CPUs: in six minutes a host called donors silent, and then up, 20,000 times. By reading, once an answer takes over 10 ms each host repeats its heartbeat to each donor
every 10 ms, which keeps the donors slow. That is probably why programs did not warm on a slower guest. The gap [now grows](overload.md), and [the total is bounded](staying-calm.md).
