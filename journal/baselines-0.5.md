# Benchmarks like the fleet, and what 0.5.0 does in them

Every earlier figure had one host, several donors to itself, and scans in order as its only neighbours. Real services have many threads and write, real jobs also join, and a real donor
serves seven or eight hosts. The miss path, the donor's threads and the fence are about to be rebuilt, so those loads had to become benchmarks first. [The manual](../docs/benchmarks.md) has the method.

## Baselines

These are 0.5.0's daemons and libraries (`f988798`), on an otherwise idle guest with 32 AMD EPYC vCPUs, over the **simulated** link. Cells are the range of three runs with fresh seeds, the worst included,
unless they say otherwise. None of these runs read a wrong value. The host's cores are its daemon's and the added threads'.

### A full host

| Beside the services | Access p99, µs | Worst second | Query p99, ms | Worst second | Neighbours' work | Host's cores | Donors' | Two copies in, s |
|---|--:|--:|--:|--:|---|--:|--:|--:|
| Nothing; six runs | 58-73 | 59-75 | 0.61-0.78 | 0.65-0.80 | | 2.7-3.5 | 4.2-4.3 | |
| Twelve look-up jobs | 172-193 | 172-195 | 1.5-2.3 | 1.6-2.4 | 85-100 thousand misses a second | 8.9-9.0 | 5.1-5.2 | |
| That, as a donor dies | 182-195 | 188-201 | 1.7-2.5 | 1.8-3.0 | 84-95 thousand | 8.7-8.9 | 6.4-6.7 | 10.4-11.7 |
| Four DuckDB joins | 82-87 | 83-88 | 0.90-0.93 | 0.93-0.96 | 1.5-2.5 joins a second; 0.27-0.28 GiB/s fetched | 8.6-9.0 | 5.3-5.5 | |
| A flood | 258-279 | 270-295 | 3.6-3.8 | 3.7-4.0 | 23-24 thousand misses a second | 6.2-6.4 | 4.4 | |
| `--large`: nothing | 73-77 | 76-79 | 1.1-1.4 | 1.4-1.6 | | 3.2-3.8 | 8.0 | |
| `--large`: two scans | 103-125 | 111-131 | 1.9-2.7 | 2.2-3.7 | 0.92-1.05 GiB/s fetched | 8.2-8.6 | 7.9 | |
| That, as the host daemon restarts | 131-147 | 170-178 | 237-306 | 323-386 | 0.72-0.74 | 8.7-9.2 | 7.7 | 5.2-5.6 |
| That, as a donor then dies | 127-130 | 145-150 | 3.6-4.3 | 5.4-7.0 | 0.65-0.81 | 8.3-8.7 | 7.9 | 13.8-22.8 |

With `--large`, the restart held the slowest query for 340-407 ms. Hits then fell from 96.7% to 95.8%, and had not recovered when the donor died. A run took 113-190 s.
Beside the flood, with a full cache, a restart of the host daemon held the slowest query for 432-487 ms, and every page had two copies after 1.0 s.

These rows have `--size 64M --job-size 256M --duration 2s`, which takes 16-29 s. In each, twelve scans run beside 36 services.

| Setting | Access p99 alone, µs | Beside scans | Query p99, ms | Worst second | Fetched, GiB/s | Hosts' cores | Donors' |
|---|--:|--:|--:|--:|--:|--:|--:|
| Loopback | 61-70 | 79-87 | 0.87-1.13 | 0.88-1.13 | 1.45-1.51 | 8.1-8.7 | 6.8 |
| That, as a donor dies; two copies in 6.5-7.7 s | | 86-89 | 1.2-1.5 | 1.6-2.6 | 1.41-1.47 | 8.4-8.6 | 6.7-7.1 |
| Frames of 9,000 bytes | 60-64 | 77-89 | 0.86-1.08 | 0.90-1.08 | 1.37-1.48 | 7.9-8.5 | 7.1-7.2 |
| Frames of 1,500 | 61-73 | 79-89 | 0.96-1.11 | 0.99-1.33 | 1.27-1.38 | 7.8-8.5 | 7.4-7.6 |
| Four hosts on three donors | 58-67 | 99-102 | 2.6-2.8 | 2.6-2.8 | 2.82-2.99 | 16.4-17.0 | 7.6-7.7 |

No frame was dropped. On this guest, what frames add to the p99 is lost in the spread between runs.

### One process with many threads

Rates are thousand misses a second. The process's own threads took 3 to 14 cores besides.

| Threads | Donors | Reads | Miss p99, ms | Host's cores | 30% writes | Miss p99, ms | Host's cores | Donors' cores |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 16 | 4 | 92-107 | 0.71-0.76 | 6.0-6.2 | 53-54 | 1.8-2.0 | 6.6-6.8 | 4.1-4.4 |
| 256 | 4 | 53-55 | 7.9-8.3 | 3.5-3.7 | 28-31 | 15-17 | 3.3-4.0 | 4.1-4.3 |
| 1,000 | 4 | 59-64 | 37-39 | 3.6-3.7 | 11-12 | 201-206 | 2.5-2.9 | 3.9-4.1 |
| 16 | 40 | 53-57 | 0.92-0.95 | 5.8-6.0 | 32-43 | 1.2-1.4 | 6.5-7.2 | 2.7-2.9 |
| 256 | 40 | 38-46 | 8.9-11 | 2.9-3.4 | 24-25 | 18-20 | 4.2-5.2 | 1.9-2.2 |
| 16, Zipf 0.99, 67% hits | 4 | | | | 49-50 | 1.7-1.8 | 6.6-6.7 | 4.3 |
| 256, Zipf 0.99, 58-59% hits | 4 | | | | 25-28 | 17-19 | 3.3-3.4 | 4.2 |

Forty donors share eight CPUs, and so sleep between requests. Those rows pay for waking them, which forty machines would not.

### Stores, with the mix

| Store | Most queries a second | Of native | Loading, s | Of native | Cores, daemons included |
|---|--:|--:|--:|--:|--:|
| Valkey 9.1, with 1.5 GiB | 21,700-23,900 | 47-52% | 4.4-4.6 | 1.02-1.09 | 4.6-4.7 |

The native Valkey answered only 43,000-46,000 a second, probably because it wakes a sleeping client for each. A client that polls would make the ratio worse.

### One donor

| Thousand reads asked a second | Answered | p50, µs | p99, µs | Heartbeats' p99, µs | Cores |
|--:|--:|--:|--:|--:|--:|
| 10 | 10 | 25-26 | 54-72 | 41-110 | 1.0 |
| 50 | 50 | 29-32 | 74-85 | 56-98 | 1.0 |
| 100 | 100 | 41-52 | 147-311 | 145-311 | 1.0 |
| 200 | 103-117 | 365,000-478,000 | Unanswered | 554,000-654,000 | 1.0 |
| 300 to 800 | 86-117 | Over 600,000 | Unanswered | 638,000-889,000 | 1.0 |

The callers' own lateness had a p99 of at most 39 µs up to 600,000 a second. An overloaded donor's heartbeats queue for longer than a host waits before it calls the donor silent.
With heartbeats alone it burnt 0.7-0.9% of a core. On an uncapped link it took first writes at 4.1-4.3 GiB/s on 5.7 cores, and served bulk reads at 8.0-8.5 GiB/s on 6.0.

| It holds | Until the old process has ended, s | Until it serves, in order | After a kill |
|--:|--:|--:|--:|
| 4 GiB | 0.34-0.35 | 0.67-0.73 | 0.69-0.82 |

### Not yet measured

These have run only at small sizes, on a busy machine: `stalls`, `failure --only restarts`, `donor --only restart` at 10 and 90 GiB, and memcached's mix. `full-host --until-repaired` beside scans has no kept figures at its default size.

## Timing 0.5.0 with these benchmarks

The benchmarks drive a cluster through its commands, and only `src/bench/donor/borrower.cpp` knows the messages. So `src/bench`, as of the commit that added this entry, builds unchanged in 0.5.0's tree:

```sh
mkdir old && git archive f988798 | tar -x -C old
rm -r old/src/bench && cp -r src/bench old/src/
make -C old product
old/build/bin/farfence bench misses
```

When that file stops compiling there, take it from that commit.

## Choices

| Question | Chosen | Why not the other way |
|---|---|---|
| Real frames | One namespace, whose routes send even 127.0.0.0/8 over a veth pair | A namespace for each node cannot use `farfence up`. A small MTU on loopback has no GRO, so it would charge the receiver for each frame. Neither was built |
| Loading a donor | Callers that speak the protocol | Real hosts wait for their pages, so they slow down with the donor and hide its queue. They would also need all the cores to reach 600,000 a second |
| Fetched pages | The hosts' counts, by run | A workload's own count leaves out its child, which is where the joins run |
| Checking a store that is written | Each connection has its own keys | A lock for each key would make the clients queue for the hottest one, and slow the native twin most |
| Uneven traffic in `misses` | Uniform by default, and Zipf by option | The bare probes that the targets come from are uniform. Zipf 0.99 changed the rate of misses by about a tenth |

## What went wrong

- **Memcached's mix did not finish in 150 s at 1.5 GiB.** The first guess was a hang. At 256 MiB its `stats` showed `hash_is_expanding` after the load had ended, while it missed about 20,000 times a second.
  Growing its hash table walks and rewrites every item in random order, from one thread. That probably explains much of its slow loading too. The mix is now 512 MiB, and the store has room for everything while it comes to rest. That has finished at 128 MiB, and has not been tried at 512.
- **Donors of just the right size refused memory as workloads ended.** The likely cause was that each ending thread made a malloc arena, which commits an extent, so workloads now have one arena.
  The messages pushed the first three runs with scans out of the kept output, and one of those had ended after 17 s, for a reason that was lost with it.
