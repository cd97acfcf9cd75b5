# A service and its own collector

**Problem.** With half of its memory local, one graph service made 70% of its native queries in C++, 21% in Java, 22% in Go and 7% in Node ([0.6.1's figures](baselines-0.6.1.md#services-of-linked-objects)).
The target for each runtime was half of C++'s share, and a query p99 within four times C++'s.

Everything here is `bench service LANGUAGE --local 0.5 --duration 1s`, over the **simulated** link, with OpenJDK 17, Go 1.19 and Node 20. No answer was wrong. Times are from a quiet guest of 32 AMD vCPUs, unless they say *ten cores*.
Those were part of an overloaded machine, so trust only their counts. Each figure is one run unless several are listed, and like runs differed by a fifth.

## Where the pages go

A scratch build recorded each miss with its instruction, each arrival and each eviction, and we drew them by address and time. These are thousands of pages, at full load, on ten cores.

| | Cache | Marking, for each collection | Sweeping or copying | Allocation | Queries |
|---|--:|---|---|---|---|
| C++ | 16 | | | | 0.17 misses a query |
| Java, with a small young generation | 35 | 28 misses in the first, 4 in the second, and later 1.5 | Among those | Under 0.3 once warm | 0.02-0.05 |
| Go | 52 | 9-11 misses | | 1.3 pages a query, each fetched and written back. Most were single misses | About 0.15 |
| Node | 24 | 48 misses on 28 pages | 7 misses, 13 read ahead and 10 first writes | Under 0.3 | 4-6 misses, to refill |

- **Marking is random.** Posts and edges were allocated in another order than they are reached. Only the last part of Java's and of Node's goes in order.
- **Allocation is a moving band.** Each of Go's processors takes 512 KiB and fills it by size class. Streams and runs caught pieces of it, and the rest came in as ordinary misses. So garbage joined the queues that hold the live heap, and marking then missed that.
- **Java's default young generation is that band too.** It takes up to 60% of the heap.
- **Java's and Go's live heaps fit their caches, and Node's does not.**

## Settings

| Given to the far twin only | Queries, % of native | Query p99, ms | Pages read a query |
|---|--:|--:|--:|
| Java, nothing | 21, 22 | 32, 19 | 1.4, 1.2 |
| **`-Xmn16m`, a tenth of the share** | 61 | 20 | 0.08 |
| The same, and marking from 80% | 63 | 19 | 0.08 |
| `-Xmn32m`, and marking from 80%, as the manual advised | 48 | 27 | 0.24 |
| The same with 16 marking threads | 37 | 13 | 0.38 |
| `-XX:MaxNewSize=8m` in `JAVA_TOOL_OPTIONS` | 22 | 51 | 1.4 |
| Node, nothing | 11 | 1,340 | 17 |
| **Semi-spaces of 2 MiB**; 1/32 of the share is 3 | 13 | 970 | 14 |
| Those of 2 or 3 MiB, and a pool of 16 threads | 12 | 1,490 | 18 |
| Go, `GOGC=40`, against 21-24% | 19 | 5.3 | 2.1 |

`MaxNewSize` changed nothing there. We infer that G1 heeds it only on the command line. Go gets no setting, since any that bounds its garbage needs the size of the live heap.

| How to give them | Verdict |
|---|---|
| The launcher sets a variable | It cannot see a script's `-Xmx`, and a young generation near the heap's size makes the JVM warn on standard output. Every child inherits it |
| The preload starts the runtime again with more arguments | That changes the command line, by which `--owner` and `pgrep` know it |
| The preload answers the runtime's first `getenv` | It sees the final arguments, and leaves no trace. 0.7.0 did this, and [it was wrong](runtimes-get-advice.md) |

A service with only a goal has no stated share, and so gets no young generation. ZGC's heap is shared memory, which is never far. OpenJDK 17 failed because its hints were ignored, so it now gets those addresses, and a message.
That rule went by the option, and [now goes by the address](bugs/zgc-from-an-options-file-does-not-start.md).

## Dense blocks

A block of 256 KiB that six of the last 256 write misses fall in is fetched whole, with up to 24 blocks above it. A random page of each is left out as a sample. The blocks stay until an eighth of the quota has come after them, and then leave first, each as one run.

| In the cache simulator | Without | With |
|---|--:|--:|
| Misses for each page that eight threads allocate | 0.50 | Under 0.04 |
| Misses of queries whose pages are three quarters of the cache, beside that | 19% | Under 2% |
| Pages fetched for each write at random, if 2% do not fit, after such an allocator | 0.015 | **0.019** |
| The same with 10% to 300% | | Under 5% more than it misses |

The third row is the price. Few pages are absent then, they lie together, and every sample is soon missed. For a while its misses tripled. A debit for a block that comes back soon, and a longer wait after each false start, made that rare. Discounting recent ghosts did nothing.

These alternated in one build, with a switch. The hypervisor kept half a core waiting.

| | Without | With |
|---|--:|--:|
| Go: queries, % of native | 18, 18, 18 | 22, 17, 18 |
| Its misses a query | 1.39, 1.65, 1.61 | 1.29, 1.39, 1.25 |
| Its query p99 at 500 a second, ms | 14.7 | 3.8 |
| Its pages written a query at that pace | 3.4 | 0.9 |
| Java with its settings: queries, % of native | 55 | 60, 48 |
| Its query p99, ms | 2.3 | 10, 5.2 |

**So the blocks do not raise any rate on 32 cores,** and Java's p99 shows nothing, since earlier runs without them had 19-22 ms. On ten cores Go missed 0.43 times a query against 0.65, and made 22% against 18%. We kept them for the misses.

### What failed on the way

- **Three misses in a table that never forgot** let writes to the live heap pass for blocks. Their false samples kept the allocator's blocks from being fetched.
- **Ignoring a sample that a stream had fetched** left only the false ones.
- **Trusting sooner, and forgiving more,** cut misses from 0.80 to 0.65 a query, but read 2.04 pages for 1.88, at the same rate (ten cores).
- **Counting the blocks as a scan** made `explain` call a Go service a scan.
- **Keeping them until the whole cache had turned over** held an eighth of it long after one false start.

## Built, and taken out

Both are in the commit "Try sheltering queries' pages from housekeeping, and fetching a collector's reads by the block".

**A shelter for the queries' pages.** An instruction or thread that missed 64 times with no pause of a millisecond counted as housekeeping. While it did, pages that others had missed could not be evicted, up to a third of the cache.
In the simulator, the queries' misses after a marking fell from 28% to 1%, and the marker missed no more. Real runtimes showed nothing.

| | Without | With |
|---|--:|--:|
| Java, 30% local: query p99, ms | 43 | 69 |
| Its misses in the second after a collection, on ten cores | 931, 1,107 | 1,134, 1,111 |
| Go, 30% local: query p99, ms | 26 | 32 |
| Node: queries, % of native | 10 | 13 |
| Node: misses in a collection, thousands | Not counted | 48, 57 |

The simulated queries used their pages evenly. We infer that the real ones' hot pages already earn [lives](replacement.md), and that the rest are a tail that would miss anyway. Go's markers also move between threads, and nine in ten of their misses passed for queries'.

**Blocks of reads.** A simulated sweep of blocks in no order missed 0.11 of its pages, against 0.53. But Node missed no less (38,000 and 58,000 a collection, against 51,000 and 49,000), and read ahead twice as much, on ten cores.
While such blocks left first, Java's heap never settled in its cache.

Not built: a lower rank on the link for a collector's reads, since the link is under a tenth busy and the two cannot be told apart well. Nor lending cache beyond a `--limit`, which would take that option's meaning.

## `BGSAVE`

`bench store redis-server --only snapshot --headroom 0 --size 128M`, with a quarter local, on ten cores:

| The run has | Save, times native |
|---|--:|
| A limit at its reservation | 9.0 |
| The same, with `--look-ahead` | 7.8 |
| **No limit,** on a host with idle cache | 1.5 |

Under the limit the child has a third of the heap, and visits keys in the order of their hashes. It misses about 300,000 times, one after another, at 45 µs each. Three times native leaves time for 65,000.
No order or read-ahead gives that. It takes the memory, or several misses at once. So the target is met only without a limit, or with [headroom](headroom.md).

## What stands in the way

C++ made 80%, with a p99 of 2.0 ms. So the targets were 40% and 8 ms. [The manual](../docs/programs.md#java-go-and-node) has the last figures.

- **Java** meets the first, from 19% without its settings. It meets the second in one run of two, and not beside scans.
- **Go** meets only the second. 40% is 42,000 queries a second, whose garbage alone is 55,000 pages each way. In every traced run about 60,000 pages a second left in all, and up to 50,000 of them dirty.
  We infer that this is the bound, and did not trace it. With 32 processors its band is also about as wide as an eighth of this small cache, so pages leave before they are used, and marking misses those that made way.
- **Node** meets neither. A whole collection stops it for 0.8-1.7 s, of which nearly all is about 48,000 random misses by five threads. More threads gained nothing. Its native p99 is itself 60-140 ms.
