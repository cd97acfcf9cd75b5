# A run reserves donors' room

## The problem

An idle JVM on one host took the donors' last room, and a Redis on another then failed at half of its reserved cache. Status said "OK, 1.93 GiB of 3 GiB committed" while 30 MiB could be granted.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Empty copies that the run swaps for real ones | Repair and restarts come free. But a run needs a record and a repair loop of its own, donors need an atomic swap, and the empty copies lie where neither the process's group nor its clones need them |
| A quota for each host on each donor | Exact at each donor. But the host must move it after every death, drain and resize, which is a second placement |
| One number for each host, which lowers everybody's ceiling | Chosen. The fleet already keeps room for extents whose copies do not exist, so reserved extents are just more of those. A death needs no step at all |

## What makes a number hold

- **A neighbour that has not heard.** Putting its grant off, as for a drain, would stall most grants, since the sum changes whenever a reserved run frees memory. So the donor lowers that grant's ceiling by the difference. One copy for each unheard extent is enough: a neighbour needs two donors, and each then keeps that much.
- **Two hosts at once.** Each announces before it judges, so at least one sees the other. Both may be refused.
- **Memory that is freed.** The frees wait for the heartbeat that reserves their room again, which costs one round trip.
- **All donors restart while the host is away.** The number is in the host's record in each store.

## Checks

The simulator's seeds from 6000000001 and 6500000001 reserve room while neighbours fill the donors, nodes restart and a donor dies. With the ceiling left as it was, 7 of 30 refuse reserved room. As first built, one of 1,120 did: the case below.

## Three copies in three domains

In seed 6000000540 a domain lost one of its two donors, and repairs filled the other. A run with three copies was then refused its reserved room. These are the 215 seeds up to 6000008000 that have such runs, three domains and more donors.

| Design | Reservations held | Later refused |
|---|--:|--:|
| As it was | 102 | 7 |
| Repairs of second copies avoid the fullest domain | 102 | 6 |
| Each domain also keeps room for its own loss (`3817b6e2`) | 67 | 2 |
| Reserved room is granted with two copies if no third fits. Chosen | 102 | 0 |

Keeping room failed where neighbours took it while the reservation was spent, and cannot help a domain of one donor. It would also let one small donor lower every host's ceiling.
The reservation is still refused unless three domains can hold it. After that it is treated as if it had been committed then: it goes on at two, status says so, and repair brings the third.

## What is left

- A `fork` still needs all three copies, reserved or not. So does a write to an extent that relatives share.
- A neighbour's ceiling rests on loads that may be 6 s old. If a reservation is made and spent within that time, on donors that were already past the lowered ceiling, the neighbour can take a little of the room kept for repair.
- Ceilings are the same part of every donor, so a reservation can hold back up to one more extent on each.
- Holders are named by heartbeats, so another host's are up to 2 s old, and only its largest run is known.
