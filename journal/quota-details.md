# Details of the cache's policy

These are the rules and constants of 0.4.0 that are too fine for [the manual](../docs/quotas.md), which defines the terms.

## Frames and reservations

- A run's processes divide its unreserved frames by need. A new child is left alone for 100 ms in case it calls `exec`. After that it
  competes with its parent for about twice the pages that it has faulted in itself, until the parent goes. A service's child also keeps the frames that it has, unless it is idle. [Its other pages](debts.md) cost no neighbour.
- A reservation's frames come from whichever neighbours can give them. While it waits, a neighbour with over 8 MiB to give loses whole blocks of 512 KiB, and one of the
  batch class that is over its quota gets one miss a millisecond.
- The other processes of a run never get a frame that the owner has yet to use, but each keeps its working minimum whatever the limit.
  A Redis snapshot that took 6-17 s with a limit 8 MiB above the reservation took 53 s with none to spare.
- When holds exceed `user-reserve-limit`, the oldest gives way.
- The daemon reads a cgroup's limits as each program attaches, then every second, and up to 20 times a second near the limit. The 8 MiB
  that it leaves for each process are for pages on their way out.

## The controller

- Misses are turned into a slowdown at the host's mean time for a miss, with scans left out.
- A run's *floor* is every frame of its fair share that is worth, at the rate for a whole share, 2% of its speed and 15% of its misses. While a service uses more than its share, [a job needs 100%](benefit.md).
- Curves are smoothed over ten epochs. The gain that a move needs doubles for each run whose direction it reverses. The moves of a run's first 60 epochs may be undone freely.
- A process counts as scanning for the pages that came in streams, or in stretches of 160 KiB or more. An idle process's curve is zero.

While the cache is full and a process holds more than its reservation, probes come at 0.2% of its touch rate, or 1% of its miss rate if that is more, and at least 4 a second.
Otherwise they add 1% to its misses, so a program that fits pays nothing. To find out whether a process that fits is a scan, 2 MiB that it wrote in order is evicted once.
Once 24 of those pages have missed, the rest are fetched unasked. That is repeated only after it has filled more, and at most once a minute. A service is spared it.

## Replacement and read-ahead

A page that misses again joins the main queue if it came back sooner than half of that queue's own victims do. While there is room, the pages that miss first are taken to be
the hottest, and are kept longest.

A stream's window grows with its reader's speed. A scan that writes gets its next two batches writable. While a process is not evicting, a first touch fills
64 KiB to 4 MiB around it, depending on how densely the neighbourhood is used.

The code calls a column store's short stretches of pages *runs*. The policy starts to learn them once a process has begun 16 in two seconds.

| It learns | And then fetches | It stops when |
|---|---|---|
| Their length, up to 8 MiB, and their alignment | A whole run at its first miss; or at its second or third, if many misses begin no run | The one run in 5 to 65 that it measures says otherwise |
| That a sweep repeats its order | The next 8 MiB of runs, but for their first pages | A fifth of its predictions fail |
| That a sweep reads all that is stored, going upwards | The next six regions of 2 MiB, but for one page of each | One such page in 11 goes unread |
| That it reads what it did on its last pass | The same, but only those pages, in that order | One in four goes unread |

The policy keeps two bytes for each page touched, 4 to 12 more for each resident page, and about 30 for each run whose order it remembers.

## Measuring the controller

`farfence bench quotas CASE...` runs real processes on a cluster of its own, and `build/tests/cache-sim` runs the same cases in simulation. The cases are
`scans`, `hog`, `shapes`, `shuffled`, `varied`, `gainers`, `turns`, `settling`, `twins`, `steady`, `swinging`, `splits`, `curves` and `replacement`. [quota-figures.md](quota-figures.md) has figures from 0.1.0.
