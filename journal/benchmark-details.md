# The benchmarks in detail

This is every phase, row and option of the benchmarks in 0.4.0. [The manual](../docs/benchmarks.md) introduces them, and [benchmark-method.md](benchmark-method.md) gives the reasons.
The seed is always printed, progress goes to standard error, and the cluster is removed on Ctrl-C too.

| Command | Options |
|---|---|
| `farfence bench graph` | `[--hints [--copies]] [--scans N] [--storm]` |
| `farfence bench scan` | `[--order ORDER] [--rewrite]` |
| `farfence bench random` | `[--threads N] [--hints] [--ahead N]` |
| `farfence bench failure` | `[--only donors\|reservation]` |

## `full-host`

This is the main benchmark: one host, used as the pager is meant to be used.

| Part | On 32 CPUs or more | Options |
|---|---|---|
| Graph services | 36 of 256 MiB, with a quarter reserved. Each answers 500 queries a second, of about 50 accesses, and sleeps in between | `--services`, `--size`, `--rate`, `--writes` |
| Scans | 12 of 512 MiB, with 32 MiB of cache for each. Every third one rewrites | `--scans`, `--scan-size` |
| Donors | Four, on the last quarter of the CPUs. The host's daemon and its programs have the rest | `--latency`, `--link` |
| Interface | Plain pointers | `--hints`, `--hints --copies` |

Each process has a session of its own, so the scheduler treats it as a separate program. On fewer CPUs there are fewer
services and scans in proportion, and under 16 there are three donors. Under four CPUs, host and donors share them all.

The phases run in order on the same processes, and `--only` chooses among them. The services' figures are taken over
all their accesses together.

| Phase | What happens |
|---|---|
| `alone` | The scans have filled their memory, and sleep |
| `scans` | The scans run |
| `killed` | A donor is killed as the phase begins. It lasts 3 s longer than the others, so that it takes in the repair |

The floors come first, unless `--no-floor` is given. They are bare misses, with no eviction, cipher or policy, made by as
many sleeping services beside as many busy processes. Two shared pollers (one on a small machine) fetch the pages from
polling donors, which add the round trip and the page's time on the link.

| Floor | The thread |
|---|---|
| `asleep` | Sleeps in its page fault |
| `nudged` | Is taken out of its fault by a performance counter's signal, and spins. Left out where `perf_event_open` is refused |
| `hinted` | Asks through shared memory before its access, and spins |

At 97% hits the p99 of all accesses is the p67 of the misses, so that is what it is compared with. Plain pointers are
held to the better of the first two floors. The output ends with a summary, in which `cores A+B` gives the daemon and the
threads added to programs, and `svc` and `scan` give the programs' own threads, with any spinning that they do.

## `store`

`SERVER` is `memcached`, `redis-server` or `valkey-server`, or a path to one. Two copies of it hold the same graph of about
1.5 GiB (`--size`). One runs natively. The other runs unmodified in far memory, and has a quarter of its twin's resident
memory (`--local`) as its reservation and, once it is loaded, as its limit. They take three turns each (`--rounds`) of `--duration`.

A vertex has 28 to 500 edges, by a power law. It is one value in memcached, which has four threads, and a set in the others.
Queries and edges pick vertices as in `graph` below, with *h* at 1/700 of the vertices, but the popular vertices are scattered among the rest. A query reads one
vertex, and three in ten then read 16 of its neighbours in a second round trip. The client has 16 connections to a Unix
socket, and compares every answer with the right one, byte for byte.

| Phase | Measures | Against |
|---|---|---|
| `most` | Queries a second, with every connection busy | The twin |
| `paced` | Query p99 at 3,000 a second (`--rate`), from the scheduled arrival. Misses, faults and write-backs for each query | The twin |
| `scans` | The same p99 beside two scans, one of which rewrites | `paced` |
| `snapshot` | The same p99 during `BGSAVE`, for up to 20 s (`--snapshot-for`), and how long that takes. Not for memcached | `paced`; the twin |

## Column scans

`--mib` sets the table's size, and other options change its shape. Columns are of 64-bit integers. Blocks are shuffled anew for each pass, and
the first pass is shown apart. *Missed* counts every page that a thread waited for, even if it was already on its way.

## Graphs inside a program

Two more services are outside `farfence bench`, since they need Java and Python. Both make skewed two-hop queries.

```sh
tests/programs/real/igraph_service.py
farfence run --dir D --reserve 256M --limit 256M -- java -Xms512m -Xmx512m tests/programs/real/GraphService.java 256 2000 6
```

The first holds a power-law graph in igraph, natively and with a quarter of its memory local. The twins take turns, and
their answers must agree. The second keeps 256 MiB of graph on a heap of twice that, makes garbage with each of 2,000 queries
a second, and checks every list that it reads.

## Workloads

Each takes its memory with a plain `mmap`, fills it, and runs at full speed until eviction is steady. Only then is
it measured. It keeps the version of every item in local memory, so a stale page fails like a corrupt one.

| Kind | Memory | A query | Defaults |
|---|---|---|---|
| `graph` | 128-byte vertices with 6 to 29 edges | Reads a vertex and each neighbour, about 16 accesses; with `--starts N`, N such vertices | 128 MiB, a quarter reserved; 5,000 queries a second; 5% writes |
| `scan` | Incompressible pages | Checks every word of the next 64 pages | 1 GiB; no writes; unpaced |
| `random` | Incompressible pages | Checks every word of 64 random pages (`--batch`) | 512 MiB; 5% writes; unpaced |
| `forker` | Incompressible pages | One thread forks, and then calls `mprotect` twice on all of it. Another keeps discarding a page and touching it | 2 GiB; unpaced |

- **Popularity.** Queries and edges pick a vertex in proportion to 1 / (rank + *h*)², where *h* is 1/118 of the
  vertices. Vertices of like rank share a page, and the pages are scattered. With a quarter of the graph cached
  this gives about 97% hits at any size. The service's reservation is also its limit.
- **Arrivals** are a Poisson process that never waits for the service. Between queries the service spins, or sleeps
  with `--sleep`. The harness makes it sleep on a machine with fewer than 8 CPUs.
- **Threads.** With `--threads`, each has its own part of the memory.
- **Writes** read and check first, so an unhinted write to an absent page can fault twice.
- **Hints.** The graph hints one page at a time, just before it touches it; with `--copies` it reads by `farfence_read`.
  `random` hints a query's reads as one batch and its writes as another, and with `--ahead N` prefetches them N queries
  earlier. Without `--hints`, a workload asks the library only for its count of misses.
- **Scan orders** are `forward`, `backward`, `columns` (four parts side by side) and `strided` (every eighth page).
- **Neighbours.** `--scans N` adds scans of 512 MiB, of which every second one rewrites. `--storm` adds `random`
  with 64 threads. They start once the subject is warm.

## Figures

An **access** is one visit to one page: a vertex in the graph, or a whole page otherwise. Its time includes its
hint, its check and any faults. Quantiles come from buckets at most 1.6% wide, and are rounded up.

| Figure | Definition |
|---|---|
| Hit rate | 1 − misses / accesses. Misses are the pager's own count of pages that a thread waited for from a donor |
| Miss p50, p67, p99 | Of the accesses over 2 µs during which that count rose. Exact with one thread; with more, it can take in an access that was slow for another reason |
| Query p99 | From the scheduled arrival to the answer, so queueing counts. Queries still queued at the end are left out |
| Worst second | The highest access p99 of any one second. A second in which no access ended counts as a second long |
| Longest read, write | Over every workload on the host |
| Time below reservation | The kernel's count of the service's anonymous pages, sampled every 5 ms. The count includes its stacks and static data, so a very small shortfall passes unseen |
| Scan GiB/s | Pages checked, whether they came from a donor or from the cache |
| Cores | CPU time of the daemons, and of the threads that far memory adds to programs, over elapsed time. A workload's own threads are shown apart |

## `speed`

Each row runs on a fresh cluster, and measures what it is compared with in the same run. `--json` also gives
every figure of every trial behind the rows.

| Row | Measures | Against |
|---|---|---|
| `floor` | The median of two bare misses, described below | |
| `hinted`, `copied`, `unmodified` | The graph service's access p99 | Its floor |
| `hinted-scans`, `unmodified-scans` | Access, miss and query p99 beside two scans, and the scans' rate | The service alone; the link |
| `hinted-storm`, `unmodified-storm` | Miss and query p99 beside 64 faulting threads | The service alone |
| `random`, `batched`, `prefetched` | Misses a second: four unmodified threads; one thread with hints; the same with `--ahead 2` | A fixed goal |
| `threads` | Misses a second with 16 and with 1,000 unmodified threads | Four threads |
| `read-write` | Misses a second of 16 threads that write each page after reading it | The same without writes |
| `graph-writes` | Queries a second of a graph service with four unpaced threads and 30% writes | The same without writes |
| `forker` | A sleeping service's query p99 beside `forker`, which has 2 GiB resident | The service alone |
| `forward`, `forward-100g`, `backward`, `columns`, `strided`, `rewrite` | One scan of 16 times the cache | The link |
| `crowded` | The service among 23 smaller ones, 12 scans and 12 random readers | The service alone |
| `idle` | The daemons' CPU, with no programs and with 48 idle ones | 1% of a core |
| `start` | `farfence run -- true`, with no reservation and with 1 GiB | `true` |
| `calls` | `malloc`, `mmap`, `fork`, and the child's exit, with 1 MiB and with 1 GiB | The same outside farfence |
| `status` | `farfence status`, with 3 donors and with 40 donors and 48 programs | |

The floors are a miss with nothing but the mechanism: a UDP round trip to a polling process, the injected latency,
and `UFFDIO_COPY`. For hints, the program asks a polling server through shared memory and spins. For pointer
accesses, a handler runs on the faulting thread's own CPU.

## `failure`

A graph service and two rewriting scans hold 3 GiB (`--size`) on four donors. The phases run in order, on the
same processes:

1. Nothing fails.
2. One donor is stopped for 2 s.
3. For 2 s, every datagram to that donor is lost. A filter on its sockets drops them, so senders learn nothing.
4. Another donor is killed.
5. Once status shows two copies again, a second is killed.
6. The rest are killed at once, and all four are restarted with their old stores.

Every page is then read once more. The time back to two copies runs from the signal, so it includes the grace
period, and ends when `farfence status` next answers, which can add a second or so.

The second part fills a cache with a busy neighbour's clean or dirty pages, and times
`farfence run --reserve 256M -- true`.

## Links shaped by the kernel

`sudo tests/scale/shaped_links.py [--rate 5Gbit] [--queue 1m] [--only one-host|sharing]` puts hosts and donors in network
namespaces of their own, joined by veth pairs with MTU 1500 and `tc` token buckets. Nothing is injected. Each case prints
the packets that each queue dropped.

| Check | Fleet | Cases | Prints |
|---|---|---|---|
| `one-host` | One host, three donors | One scan; the graph service alone, beside scans, and beside scans that are not paced | The service's tail; the scans' rate, with their cache hits |
| `sharing` | Four hosts, two donors | A scan on each host; three on the first; rewriting scans; the service beside other hosts' scans | Each host's traffic, by the kernel's count; the service's tail |

## A crowded host

`sudo tests/scale/crowded_host.py [--only CASE...]` gives each program a session of its own, and the donors a quarter of the CPUs.
Its counts are for 32 CPUs, and shrink on a smaller machine. The service is the graph workload, which sleeps between 2,000 queries a second.
`start`, `forker` and `quota` alternate their variants five times. Each line has the time that the hypervisor stole, and each kind of thread's time on a core and in the queue for one.

| Case | What happens | Prints |
|---|---|---|
| `start` | 35 busy graph programs and 12 scans start at once | The service's query p99, and the same with everything native |
| `forker` | The `forker` workload runs under farfence, outside it, or not at all | The service's query p99 |
| `status` | 200 random writers run, and then a donor is killed | The slowest of eight `status` commands, how many called a live node down, and the time to two copies, which is 4 s at least |
| `riding` | One scan and one busy program outside farfence run for each CPU | The outsiders' share of the host. Half is fair |
| `quota` | The service answers 8,000 queries a second, with a CPU quota of 0.7, without, and without but asleep in its misses | Its query p99 and its cores |
| `memory` | A rewriting scan of 1 GiB runs in a memory cgroup of 256 MiB, and with `--limit 200M` | Its rate, or that it was killed |

## A workload on its own

`workload` is a checking program for any host. It runs for `--duration`, or until `SIGINT` or `SIGTERM`, and then
prints its figures. `--rate` with `--sleep` keeps it light, and `--reread` checks all of its memory at the end.
`--timeline` adds a line of JSON for each second.

```sh
farfence run --reserve 16M -- farfence bench workload graph --size 64M --rate 500 --sleep --duration 10min --json
```

Outside `farfence run` it uses ordinary memory and counts major faults as misses, which measures the kernel's swap:

```sh
systemd-run --scope -p MemoryMax=72M farfence bench workload graph
```

## Stalls

`tests/scale/stalls.py` times a service beside neighbours that fork (`snapshots`), on a host with much committed memory whose daemon restarts (`large_host`), and
while donors restart in turn (`donor_restarts`).
