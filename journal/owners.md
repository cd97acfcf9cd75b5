# One process owns a reservation

## The problem

A run's processes divided its reservation by need. So a busy child took up to half of it from a service for as long as it lived, which broke
promise 3. The fault tests had stopped sampling recorders that fork, and so did not show it.

## Who the owner is

| Rule | Verdict |
|---|---|
| The run's first process | Behind a wrapper script, that is the shell |
| A provisional owner, who hands over to a larger process | Not built. With the limit at the reservation, the service has 256 KiB and cannot become larger |
| The oldest process that has been allowed a quarter of the reservation, and at least 4 MiB | Built first. It chose a Python launcher: that had 5 MiB resident, but filling ahead had raised its allowance past 8 |
| **The oldest with a quarter resident, counting 16 to 64 MiB. Until then all divide it** | Kept (837b6f8). Shells have 0.1-0.5 MiB, and launchers in Python and Node 5-10 |

The rule can be wrong in two ways. A service that stays under the threshold loses the reservation to a child that passes it, and so does one that
starts after a large helper. We did not let an older process take it back, since a supervisor that grew slowly would then take it from its service.
A launcher that only waits [does yield](bugs/launcher-owns-the-reservation.md).

The owner's record says that it is one, and a new daemon takes that process over first. Otherwise it could choose a child that is just as large.

On a full host the other processes at first got only their working minimum, since a reserved run's window lay inside its reservation. It now lies beyond.
So a reserved run does gain one window, at most 24 MiB, by having a busy child, and no more by having many.

## Redis with a snapshot

Redis 7.0 holds 96,000 values of 4,000 bytes, with 64 MiB reserved. One client reads 20 at a time, 99.5% of them among 12,000. Each row is one
`BGSAVE` on eight CPUs of a machine at a load of about 200, so times vary far more than counts. Without a save, a query has 0.09-0.17 misses.

| Limit | Reservation | Misses a query | Least resident, MiB | Query p99, ms | The save, s |
|---|---|--:|--:|--:|--:|
| 64 MiB | Divided | 1.17, 1.33 | 54, 53 | 1.0, 1.9 | 5.7, 7.9 |
| 64 MiB | Owned | 0.15 | 64 | 2.9 | **53** |
| 72 MiB | Divided | 0.95 | 56 | 1.0 | 5.7 |
| 72 MiB | Owned | 0.24, 0.18 | 64, 63 | 0.6, 1.8 | 6.3, 17 |

The 63 was probably Redis's allocator discarding pages: in a repeat under `evictions.py`, each of 411 evictions left over 64 MiB.

The child pays. With the limit at the reservation it has 256 KiB, and a second save of that kind was cut off unfinished. The manual says to leave room.
