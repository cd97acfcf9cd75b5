# The runs at scale

These runs were made on builds of 0.1.0, and have not been repeated. A host then had threads and sockets for each process, and `link` had to be set to the
network's rate. [The manual](../docs/scale.md) has current figures, and [scale.md](scale.md) says what they broke. Each section says whether its figures were **run** on real
processes or **modelled**.

## Run on one machine

A virtual machine with 32 AMD EPYC cores and 128 GiB, which was otherwise idle unless it is called busy. Links inject 3 µs
and 25 Gbit/s unless stated. Every read is checked.

### 300 hosts and 40 donors

```sh
tests/scale/one_machine.py fleet
```

300 hosts with 16 MiB of cache and a rewriting scan each, and 40 donors. One donor is killed, and later comes back
empty. The 640 processes share the 32 cores.

| Two runs | Measured | Target |
|---|---|---|
| Ready after | 0.8 s | 30 s |
| All daemons, idle | 0.34-0.37 cores | 2 |
| Repair of 0.55 GiB, with the 3 s of grace | 4.4-5.0 s | 20 s |
| Fullest donor over the mean: once filled; after the repair; after the refill | 1.11-1.14; 1.05; 1.02-1.03 | 1.15 |
| The empty donor is back at 0.8 of the mean after | 9.0-9.6 s | |
| Wrong reads | 0 | 0 |
| Longest read; longest write | 51-141 ms; 86-361 ms | |

### 48 processes of 120 GiB

Donors promise only what their tmpfs could hold, so this gives them one with a nominal size. Little of it is written.

```sh
sudo unshare -m sh -c 'mount -t tmpfs -o size=64T tmpfs /dev/shm && tests/scale/one_machine.py host'
```

| A process | Address space | Written | Cache | Miss p50 | Miss p99 |
|---|---|---|---|---|---|
| Alone | 512 MiB | 512 MiB | 64 MiB | 58 µs | 124 µs |
| Alone | 120 GiB | 512 MiB | 64 MiB | 62 µs | 162 µs |
| Among 47 | 120 GiB | 512 MiB | 64 MiB | 55 µs | 170 µs |
| Among 48 | 120 GiB | 16 GiB | 8 GiB | 61 µs | 145 µs |

That is one run. The median does not grow with the cache or the address space; p99 was 17-37% higher with 120 GiB. The
16 GiB lay in scattered 2 MiB pieces, and were written at 0.35 GiB/s and read back at 0.38. A run with twice that cache
and scan was stopped unfinished after 190 s.

### Host metadata

This is all the daemon's memory but its code, and the kernel's page tables for it and for the programs.

```sh
tests/scale/one_machine.py metadata
```

| | Measured | Target |
|---|---|---|
| 48 processes that commit 5,760 GiB and write little (`host --cache-mib 1024 --scan-mib 2048`) | 12.2 GiB, 0.21% | 0.5% |
| Each further byte, in memory that is all written; two runs | 0.49%, 0.50% | 0.5% |
| Each further byte of cache | 0.10%, 0.11% | |
| All that the [scan of 100 GiB](#a-scan-of-100-gib) added, its outbox and threads included | 523 MiB, 0.51% | **Just missed** |

A committed page costs 8 bytes for its version. Once written, it costs 8 more in the kernel and about 4 in the daemon.

## Run on separate machines

Virtual machines joined by tunnels, which use their cores. The round trip is about 2 ms, and processors differ by up to
a factor of two, so these runs show correctness and ratios, not speed.

### 300 hosts and 40 donors

| Script in `tests/scale` | Runs on | Does |
|---|---|---|
| `node.py host\|donor FLAGS` | Every node | Runs the daemon, and records what it uses |
| `crowd.py` | Every host | Runs 48 checking programs: 37 graph services and 11 rewriting scans |
| `watch.py` | One more machine | Follows `farfence status` |
| `phases.py` | Afterwards | Sums up the records |

Each donor had a machine of three cores. The hosts had 206 machines, all but one of a single core: 112 hosts had one to
themselves, and **188 ran two to a machine, at half the pace.** A host had 256 MiB of cache, and `link` was 1 Gbit/s
everywhere. The 14,400 processes committed 202 GiB, and together read 700 MiB/s from the donors and wrote 540. That kept the
hosts' cores 80% busy. This is one run.

**No read of 406 million was wrong, no process got `SIGBUS`, and no page was lost.** Every process checked all its memory
at the end.

The p99 is that of one service's page accesses in a second, and the median over hosts. A stall is a second in which some
access on a host took over 250 ms. The table leaves out the 20 hosts that were cut off.

| Phase | p99 | In the worst second | Longest read | Longest write | Stalls, of host-seconds |
|---|---|---|---|---|---|
| Steady, 42 s | 1.80 ms | 1.88 ms | 289 ms | 1,015 ms | 10 of 11,760 |
| A donor is killed | 1.77 ms | 2.13 ms (1.18x steady) | 352 ms | 491 ms | 14 of 9,800 |
| 20 hosts are cut off for 12 s | 1.75 ms | 1.88 ms | 294 ms | 319 ms | 7 of 8,680 |
| The other 39 donors restart, 2 s or more apart | 1.75 ms | 2.10 ms (1.17x) | 419 ms | **1,460 ms** | **334 of 28,560** |
| The dead donor comes back empty | 1.79 ms | 1.83 ms | 233 ms | 233 ms | 0 of 3,360 |

- **Repair** of the dead donor's 10.2 GiB of extents, which held 7.4 GiB of pages, ended 9 to 15 s after the kill. Status was
  asked every 3 to 4 s. The fullest donor held 1.02 times the mean before and after.
- **Stalls** outside the restarts were all on hosts that shared a core. On the others, no access then took over 151 ms.
- **The restarts miss the 250 ms target,** on both kinds of host, and nearly always for writes. Most donors were silent for
  0.5-1.1 s. The restarts did not wait for `ok-to-stop`, so audits overlapped. The cause was not isolated.
- **The slowest tenth of hosts** had a p99 of 2.6 ms or more when steady. In the worst second that was 3.2 ms after the kill,
  and 5.0 ms during the restarts.
- **The hosts that were cut off** waited 13.0 s at most, and then carried on.
- While all hosts filled their memory at once, up to 54 answered `farfence status` too late and were shown as down. As
  they read it all back at the end, 192 were.

| When steady: median node, and highest | A host with its own machine | A donor |
|---|---|---|
| The daemon's cores, polling included | 0.50, 0.82 | 1.05, 1.09 |
| Its private memory | 34 MiB, 43 | 12 MiB, 12; up to 34 after a restart |
| Its shared memory | 59 MiB, 81: tables and outboxes | 7.2 GiB, 7.5: the store |
| Sockets | 164, 225 | 3 |
| Peers | 40 donors | 300 hosts, and the other donors |

### A scan of 100 GiB

`spread 100G 100G` wrote every word and then checked it, on a host of three cores with 2 GiB of cache and 28 donors. Beside it, a
graph service of 256 MiB had 64 MiB reserved and answered 300 queries a second. This is one run, and no read was wrong.

| | Service alone, 31 s | While the scan wrote | While it read back |
|---|---|---|---|
| The scan | | 1,012 s, 0.10 GiB/s | 640 s, 0.16 GiB/s |
| The service's hit rate | 96.6% | 97.1% | 97.3% |
| In its worst 10 s | 96.6% | 95.6% | 97.0% |
| Its access p99, in the median second | 2.9 ms | 3.1 ms | 3.2 ms |
| Its miss p99, in the median second | 4.5 ms | 20 ms | 14 ms |

The hit rate holds. The misses' tail does not: `link` was 25 Gbit/s, far more than the tunnels carry, so nothing paced the scan.
It began at 5 Gbit/s, and 39 s into the scan the daemon was restarted to raise it, and to turn polling off. That made the
longest read, 424 ms.

### Partitions and power loss

Three hosts and four donors of one core each, at MTU 1500. Two hosts ran
`tests/faults/record.py` for a minute, judged by `tests/faults/check.py`, while the third filled its 48 processes.
In turn: a donor was cut off for 6 s; one lost power and came back empty after 6 s; a host was cut off for 5 s; a
donor's replies were dropped for 4 s; another lost power and came back empty after 1 s.

| | Measured |
|---|---|
| Wrong reads, lost pages, samples below a reservation | 0, in 257,000 reads, 421,000 writes and 51 forks |
| Longest access on the host that was cut off for 5 s | 5.05 s |
| Longest access on the other | 0.76 s. **This misses the 250 ms target.** The cause was not isolated; the loaded host measured round trips of 14 ms |
| Longest spell with a single copy | 34 s, over several of those faults |

### Throughput

Each host reads one scan of 32 MiB through 8 MiB of cache. Links are capped at 200 Mbit/s, so that cores are no limit.
The figures are pages read from donors over 8 s, in one run each. `tests/scale/one_machine.py throughput` is the same
trial on one machine.

| Hosts, on 8 donors | 1 | 2 | 4 | 6 | 8 | 11 |
|---|---|---|---|---|---|---|
| Mbit/s | 185 | 373 | 678 | 898 | 970 | 1,085 |
| Of linear | | 101% | 92% | 81% | 66% | 53% |
| Of the 1,156 Mbit/s that 8 full donors give | 16% | 32% | 59% | 78% | 84% | 94% |

| Donors, for 11 hosts with 600 Mbit/s each | 2 | 4 | 8 |
|---|---|---|---|
| Mbit/s | 289 | 577 | 1,064, over 4 s |
| Of linear | | 100% | 92% |

The target is 80% of linear until the donors' links are full, and both series meet it. A shared donor is full at 0.72 of
its link, since it keeps the rest free for demand reads. Eight donors are therefore full at 6.2 hosts.

## Modelled

```sh
build/tests/fleet_model kill [--link 10Gbit] [--untold] [--unpaced]   # 2 GiB and up to half an hour
```

| Shipped code | Modelled | Left out |
|---|---|---|
| Hosts: heartbeats and discovery, placement, grants, extent maps, repair, rebalancing, link scheduler, windows and timeouts. Donors: request handling, directory, credit, syncs. The injected link, and the finding of its rate | Scans and faults, which keep their own books. A store that knows only which pages it has. 6 µs each way for sockets and code | Page contents, the cache, handshakes, all CPU time, and contention inside the switch |

300 hosts of 48 processes have 1.5 TiB on each of 40 donors. Every host has two scans that read and two that write, as
fast as they are let, and 2,000 faults a second. One donor dies. A fault's time here is that of its read: 20 µs on idle links.

| One run each | 25 Gbit/s | 10 Gbit/s | 25, unpaced | 10, unpaced | Target |
|---|---|---|---|---|---|
| Two copies again after | 48 s | 114 s | | | 60 s; 10 minutes |
| Repair, for each donor | 7.6 Gbit/s | 3.0 | 6.1 | 2.5 | |
| Write-back, before and during | 17.4, 9.9 Gbit/s | 6.9, 3.9 | 22.6, 14.8 | 9.1, 6.0 | |
| Fault p99 before | 50 µs | 90 µs | 20 ms | 37 ms | |
| In the worst second after | 63 µs (1.26x) | 124 µs (1.38x) | 42 ms | 85 ms | 1.5x |
| Longest fault | 2.8 ms | 5.4 ms | 1,023 ms | 2,483 ms | |

The unpaced runs held 256 GiB a donor and were stopped after 8 s.

**The 48 s assumes that a donor has the cores to take in 7.6 Gbit/s of pulled pages,** which it does on several threads.
No real run has shown that rate. Three donors that shared four cores pulled 4.5-4.7 Gbit/s each, which would make 78-81 s
(`tests/scale/one_machine.py repair --hosts 1 --donors 3 --donor-mib 3072`, two runs).

The model was run again at `6734fca`, with `--untold`, for [the manual](../docs/scale.md#in-the-model). Its scans now read from both copies in turn and its hedges choose copies, both by the shipped code.
They still keep their own list of requests, and do not resend one that was overtaken. The longest fault took 7.5 ms at 25 Gbit/s and 13 ms at 10, and the longest write 400 and 157 ms.

In three runs of `one_machine.py repair --hosts 2 --donors 3` on 24 CPUs, donors pulled 8.7 and 13.6 Gbit/s, and 8.6 with the build before. On a guest of eight cores one run gave 1.6, which was not traced.

### Calibration

`tests/scale/one_machine.py saturated` runs 12 real hosts and 6 donors on 1 Gbit/s links, which scans fill, and kills a donor
with 0.8 GiB. Nothing in the model was fitted to it. Both columns are from a build that read ahead in strict turns and pulled longer
messages.

```sh
build/tests/fleet_model kill --hosts 12 --donors 6 --stored 768M --link 1Gbit --processes 3 --writing-scans 1 --faults 200
```

| | Run once, on a busy machine | Modelled, three seeds |
|---|---|---|
| Two copies again after | 7.6 s | 7.0-7.9 s |
| Read-ahead for each donor, before and during | 0.60, 0.29 Gbit/s | 0.57-0.63, 0.29-0.33 |
| Write-back | 0.55, 0.30 Gbit/s | 0.53-0.58, 0.26-0.28 |
| Miss p99 before | 4.9 ms | 1.2-1.5 ms |
| During the repair, over that | 1.23x | 1.30-1.57x |

Rates and repair time agree within 15%. **The absolute p99 does not:** the real one is 3 to 4 times the model's, and was
11.5 ms with 24 hosts. Real threads wait for a core and then send in bursts, which the model leaves out. Read its p99
as the links' part alone.

Repair has a share of each link, but none of the cores. With that whole fleet held to four cores, it took 33 and 80 s in two runs.

### 3,000 hosts and 400 donors

```sh
build/tests/fleet_model kill --hosts 3000 --donors 400 --processes 4 --stored 96G \
  --writing-scans 0 --reading-scans 0 --faults 200
```

The repair ended after 5.6 s, with every extent back at two copies. A full 1.5 TiB a donor was not modelled at this size.

| What grows | With | 300 and 40 | 3,000 and 400 |
|---|---|---|---|
| Heartbeats a second, at a donor | Hosts | 150 | 1,500 |
| Heartbeats a second, from a host | Donors | 20 | 200 |
| Sessions, at a donor | Hosts and donors | 340 | 3,400 |
| Sockets | Only a host's processes | | |
| Heartbeats caused by one `farfence status` | Hosts × donors | 12,000 | 1,200,000 |

The first row is from the model, and the others follow from the design. What gives way first:

1. **Evenness, when everything starts at once.** All memory was committed within 2 s, on stale loads, which left donors
   at 0.89-1.11 of the mean. Rebalancing then copied twice as much as the repair did. Donors serve repairs first, but the
   repair of 96 GiB still took 2.6 s beyond the grace period, where its share of the links would allow 0.3 s.
2. **`farfence status`**, since it has every host ask every donor afresh.
3. **The limit of 4,095 hosts.**

Copies are scattered over all donors at any size. [scatter.md](scatter.md) weighs that against smaller groups.
