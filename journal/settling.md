# Quotas in a cache of 24 GiB

In `settling`, four services of 6 to 11 GiB with no reservation start beside a scan and a job that fills the cache. Each has 16 threads and makes a million touches a second.
Two minutes later, one's hot set moves, and grows from 1.9 to 6.5 GiB. A quota has settled once it stays within 2% of the cache of its last value, and a hit rate within a point. The target is 60 s.

Seconds, from `cache-sim settling --cache 24G --settle 20 --seconds 120`. Rows with one figure have one seed.

| | Quotas, after the start | Hit rates | Quotas, after the move | All miss under 5% | Hit rates |
|---|--:|--:|--:|--:|--:|
| Slowdowns from timed stalls alone | 86 | 87 | They do not move | Never: 28% | |
| From processor time | 86, 95, 96 | 87, 115, 115 | 28, 23, 25 | 31, 84, 86 | 100, 88, 91 |
| And pages that skip probation are shuffled while there is room | 79 | 80 | 18 | 22 | 114 |
| **They are always shuffled** | 48, 48, 43 | 19, 19, 18 | 5, 5, 5 | 17, 19, 18 | 63, 58, 62 |

The first row is by switches that were not committed, which also left out [the rule for trades](benefit.md#wider-scenes-found-three-more-holes). The third is the commit "Shuffle the pages that skip probation while there is room".

The floor after the move is about 10 s for 5% of misses: three touches of each of 1.7 million pages, and their fetches at 320,000 a second. After the start, quotas follow the services' cold pages, which come in at only 10,000 to 20,000 a second.

## Many threads looked alike

The controller took a process to have one thread, or as many as kept its slowdown to five. So 16 threads that missed 2% seemed as slow as 16 that missed 35%, and the second could win nothing from the first.
It now reads each process's processor time, at two system calls an epoch. Easing the hysteresis instead changed nothing.

That lowers the bids of services with many threads, which is safe only because they no longer bid against jobs. Floors still use the old figure.
Threads that mostly sleep show little processor time, so such services are still hard to tell apart.

## The hottest pages left first

While most of probation's victims return, missed pages go straight to the main queue. A service that warms up so puts its hot set at the head, and lost it in one burst when its quota stopped growing:
9% of misses instead of 1.2%, at 3 GiB. The controller took each burst for a need, moved frames, and then held those quotas for a minute.
Such pages are now shuffled, as [those that pass probation](replacement.md#warming) already were.

It has a price. At 3 GiB, where nothing was held, a moved hot set came under 5% after 11 s instead of 6, since the old one no longer leaves first. In `replacement` the jumping hot set misses 10.2% instead of 10.0%, and no other row changed by more.
Shuffling returned ghosts too slowed the move further.

## On real processes

One run at 2 GiB, before the shuffle, with `--pace 0.15 --seconds 60`, on a machine that was several times overloaded. Quotas settled 23 s after the start and 24 s after the move.
But one service still missed 15% a minute after the move, and we did not trace that. These programs sleep instead of computing. Nothing larger has run on real processes.
