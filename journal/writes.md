# Writes

memcached writes to each item that it reads, so it took two faults for each miss. The second was a call of 25-35 µs under
the partition's lock. Sixteen threads that read and then wrote random pages ran at a quarter of the rate of readers.

Five changes were built, and timed in one program with a switch for each. **The machine was busy with other work**, at a load
of 30 to 230 on its 32 CPUs. Most runs had eight CPUs to themselves, and still the same run varied by up to eight times. So
every run is given, in the order taken, and only the counts and the large ratios mean much.

| Changes | Commit | 16 threads, read then write: thousand misses/s | 4 threads, 30% writes: thousand queries/s |
|---|---|---|---|
| None | | 15, 2, 13, 11 | 65, 30, 4, 36, 35 |
| Map writable on a guess | `547f0d2` | 32, 12, 23 | 56, 24, 47 |
| Lift protection outside the lock | `983d4a5` | 24, 13, 19 | 67, 40, 32 |
| Both, as kept | | 27, 20, 17 | 45, 43, 41, 45 |
| Both, and dirty runs evicted together | `0db1437` | 24, 23, 26 | 37, 45, 42, 34 |
| The same load with no writes | | 56, 42 | 131, 42 |

The commands were `bench random --threads 16 --writes 1 --size 256M --cache 32M` and
`bench graph --threads 4 --rate 0 --writes 0.3 --size 64M`.

| `bench store memcached --size 192M` | Faults for each miss | Write-backs a query | Most queries, of native | Query p99, of native |
|---|---|---|---|---|
| 0.3.0 | 2.1 | 0.43 | 5% | 12x |
| None | 2.1, 1.7 | 0.46, 0.40 | 14%, 17% | 7.6x, 1.9x |
| As kept | 1.3, 1.1, 1.1 | 0.72, 0.73, 0.61 | 14%, 22%, 23% | 3.5x, 1.9x, 1.6x |
| And unchanged pages not sent (`24da1c9`) | 1.2, 1.1 | 0.32, 0.33 | 20%, 23% | 2.9x, 2.7x |

## Kept

**Guessing** removes nearly all of memcached's second faults, and about doubles the rate of read-then-write misses. It costs
memcached half as many write-backs again. It showed no gain on the graph with 30% writes, where a page that misses is written
less often than not. A threshold of a quarter instead of a half gave 42 against 45 there, in one run.

"Writable if it left dirty last time" would have been wrong for every page of a service that has just loaded its data. So only
pages that a read missed, and that were mapped protected, count as evidence. The first version still failed a fault test in two
runs of five: a program filled its memory, made it read-only for a while, and then only read it, yet a few pages were written
back. No trial had corrected the old habit. Making memory read-only now resets the habits, and twelve runs of twelve passed.

**Lifting outside the lock** gave about one and a half times the rate of read-then-write misses by itself, and nothing that
could be seen on top of guessing. It is kept since the call can block, and since the next change needs it. Marking the page
dirty before the call would have been wrong. Repair would stop keeping its copies, while a daemon that took over would find it
protected and call it clean. Hence the state `unprotecting`.

**Several pages to a call** (`f12346f`). `a += 1` on 128 MiB of resident, clean numpy array went from 0.14 and 0.15 GiB/s to
1.8 and 1.4.

## Taken out

**Sending nothing for an unchanged page** halves memcached's write-backs, since it restores an item's reference count. No gain
in speed could be seen: the page must still be moved, and the move's TLB flush is the cost. It also rests on a fine argument
about which copies hold a dirty page's old version. It passed 1,800 seeds of the simulator, and was not put through the fault
tests. It was [built again later](unchanged-pages.md), for the sake of the donors' links.

**Evicting aligned runs of 16 dirty pages** showed no clear gain. A cache that holds an eighth of random pages has no such runs,
so that column differs from the row above it by noise alone. The JVM below had a p99 of 99 to 2,425 ms with it, and 222 to
3,854 ms without.

## Not built

Two orders in flight, which were [built later](store-stalls.md#the-roofline-of-a-write) and gained nothing. In a profile of the read-then-write load the evictor was busy half of the time, and 60% of that was in
TLB flushes, which a second order would not shorten. One flush for all scattered dirty pages would, but nothing other than
`UFFDIO_MOVE` refuses a pinned page.

The goals of 0.8 and 0.9 of the rates without writes are missed, as is half of memcached's native rate.

## A JVM

`GraphService.java` with 256 MiB live in a heap of 512 MiB, and 256 MiB local. Its native query p99 is 0.23 ms. These are runs
with the changes that were kept, or with the first two of them.

| Young generation | Query p99, ms |
|---|---|
| G1's choice | 263, 1,191, 686, 3,854, 707, 816, 222 |
| `-Xmn32m` | 10, 374, 1,479, 10 |

The two runs of 10 ms followed those of 263 and 222 ms. The pager was not improved for this case.

## Graph stores on 0.3.0

One run of each, on the same busy machine.

| Store | Size | Query p99, of native | Most queries, of native | Beside scans, of alone | During `BGSAVE`, of alone |
|---|---|--:|--:|--:|--:|
| memcached | 192 MiB | 12x | 5% | | |
| Redis | 192 MiB | 13x | 36% | 23x | 88x |
| Valkey | 1.4 GiB | 2.8x | 43% | 21x | 234x |

The first version of the memcached benchmark counted 30 misses a query. They were its own thread's, which demotes the newest
items for some seconds after a load. The benchmark now waits until both twins are at rest.
