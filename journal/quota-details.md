# Details of the cache's policy

These are the rules and constants that are too fine for [the manual](../docs/quotas.md). A *frame* is one page of the cache. The sections before "Frames and reservations" describe 0.6.0, and the rest were written for 0.4.0.

## Who gets a frame

Free frames go to whoever asks. A full cache meets claims in this order, and splits each of the last three evenly:

1. Reservations.
2. A working minimum of 256 KiB for each process, as far as its run's fair share and limit go. The rest lie beside the cache.
3. A *window* for each run, of 1/64 of the cache. It is smaller with over eight runs, and always from 1.5 to 24 MiB.
4. The controller's quotas, and the fair share of a run whose pages cannot leave.
5. Other pages that may be used again, such as an idle service's.
6. New memory that is being filled in order, which may yet prove to be a scan.
7. Scans.

While a new reservation waits, jobs make up at once for a neighbour that is slow or stopped, but services keep what they have of their fair shares.
If no frame comes for half a second, it takes those of processes that are stopped or whose pages cannot leave, which keep a fair share at most.
If the host or the run's cgroup has too little free memory for those pages, services too give up frames after a second.
A run that is short of its quota likewise takes the frames of one that has given none up for a second, as far as that is over its quota, and only if the host has the memory for its pages.

## Headroom and forks

- Others give up the frames of a stated headroom before any quota is met. While it lasts, each miss of a child fetches the 64 KiB around it.
- A fault that has waited half a second for write-backs may also *overdraw* the quota by the headroom. So may a read of a process that stands still. Until then, a service overdraws only free frames.
  If all runs together draw more than 1/8 of the unreserved cache, neighbours make up for it.
- A run that pins pages waits for neighbours that are writing pages back, but not for stopped ones.
- After 100 ms, or once it has copied 2 MiB, a child gets frames for its inherited pages, as far as its run's quota and the free frames go. Until the rest have left, it has at most 4 MiB of copies beyond its frames.
  A child that is stopped keeps its pages, and no `fork` waits for it.

## Owners

- The owner is the first process to have a quarter of the reservation resident (at least 16 MiB and at most 64), or half of a reservation under 32 MiB. Until then, the processes divide it by need.
  When the owner exits or calls `exec`, the oldest process that is large enough succeeds it. A process whose own cgroup is too small does not become the owner.
- A launcher yields to a program that it has started, if it uses under half of the reservation and all its threads are in `wait`.
- With `--owner`, it is the oldest process of that name, whatever its size, within half a second of its start. Directories in the command do not count. While no process has the name, they all divide the reservation.
- The other processes count towards the run's limit, but may always have its headroom, and no less than a window and 8 MiB. With `--divide-reservation`, the run gets at least 384 KiB more for each process, even beyond its limit.
- The hold on an ended run's reservation ends early if another reservation does not fit beside it, or has waited 250 ms without getting a frame. Holds count towards `user-reserve-limit`, and end with the host daemon.
- A configured reservation passes to the next run of its name when its holder ends, or when the holder's first process has ended and the others hold less than would make an owner. If that is true of all those runs, the largest has it. Its size cannot be 0.

## Cgroups

The daemon heeds `memory.max`, `memory.high` and `memory.limit_in_bytes`, at every level. From the limit it subtracts whatever else the cgroup cannot drop, a margin of an eighth (4 MiB to 1 GiB), and up to 8 MiB for each process's outbox.
Runs divide the rest in the same order as the cache. Services' pages, and what jobs have proven to gain from, take the place of the quotas. Pinned pages claim room as reused ones do, up to an even share.
If a cgroup holds only some of a run's processes, it confines only those.

An overdraft gets only what the cgroup's [account](cgroup-account.md) has to spare. So do the pages that a parent rewrites after `fork`.
If the cgroup could not hold those twice, the parent's first write to each goes through the daemon, and waits for the child to give pages up while the cgroup is full. Beside a stopped child, each such write takes half a second.

## Moves and turns

- The controller runs every 250 ms up to 1 GiB of cache, rising to 1 s at 64 GiB. A curve's part above the present size comes from how soon evicted pages return. The part below comes from *probes*, which are resident pages evicted at random.
  Misses that read-ahead serves do not count, so a scan's curve is flat.
- Frames go where they lower the logarithm of the slowdown most, and a move must gain 1.5 times what it loses. A quota that has changed direction does not do so again for a minute,
  except to restore a fair share or to yield to a service, and then it is not traded for a minute.
- A run is `scanning` if eight in nine of its recent fetches were sequential or strided. It is `idle` if it has not faulted for 10 s, and none of its last 32 probes has returned. [A service that still runs takes longer](bugs/idleness-is-misjudged.md).
- A job gives up frames, down to its window, to a service that misses over 0.5% of its touches. A service's pages count as used until probes show that it would miss under 0.1% without them.
  So do the frames of its short-lived buffers and, if it has no reservation, new memory up to its fair share. The pages that a scanning service has passed do not count.
- Jobs that take turns each get what they need from the front of the line, and no more of a service's frames than they had. A job waits at most one turn for each other job.
  It leaves the line once it is content with an even part of the frames, or if all of them do not help it.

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
`scans`, `hog`, `shapes`, `shuffled`, `varied`, `gainers`, `turns`, `goals`, `settling`, `twins`, `steady`, `swinging`, `splits`, `curves` and `replacement`. [quota-figures.md](quota-figures.md) has figures from 0.1.0.
