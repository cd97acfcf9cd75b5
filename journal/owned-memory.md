# A donor owns its whole size, in huge pages

**Problem.** A donor took memory as it granted, kept a stock, and gave both back. That took four capacities, four lists of bodies, a host's ailment and pools in the CLI, and it still left the room for repair to any neighbour.
A reader that mapped the sparse file filled its holes for good. A start made two system calls for each body, and a stop unmapped the store 4 KiB at a time, so no large donor could restart within its 3 s.

**Choice.** The file has no holes, and its length is what the donor has taken. One `fstat` tells a start whether that still holds, so donors no longer need `cachestat`.

## Getting huge pages

One GiB on a 32-vCPU guest, one run each, with other work running:

| Way | Take, ms | Map again, ms | Leave, ms |
|---|--:|--:|--:|
| Small pages | 609 | 206 | 60 |
| `huge=always` | 50 | 0.8 | 0.45 |
| Small pages, then `MADV_COLLAPSE` | 3,230, cold | 0.9 | 0.37 |
| **One small page in each 2 MiB, then `MADV_COLLAPSE`,** 64 MiB at a time | 95-182 warm, 2,224 cold | | |

A collapse fills holes with zeros, so the last way copies nothing, and needs no mount option. *Cold* is memory that the guest had returned to its hypervisor, which any way pays for.
Because of that, `up` has donors of 1 GiB by default, and the tests' large donors are `unbacked`.

A cgroup refuses a huge page without killing, but kills for a small one. So under any cgroup's limit a donor still takes 64 KiB at a time, looks before each step, and collapses afterwards. Doing that only within a GiB of the limit was tried, and donors that stalled after their look were killed.

## A restart

From the signal until the successor serves, by `tests/scale/full_donor.py`, on an idle 32-vCPU AMD guest. For 0.5.0 the same script wrote a store of format 2. Each figure is one run.

| Full store | 0.5.0, stopped | killed | Now, stopped | killed |
|---|--:|--:|--:|--:|
| 10 GiB | 1.01 s | 0.99 s | 0.048 s | 0.035 s |
| 21 GiB | 1.98 s | 2.01 s | 0.043 s | 0.040 s |

90 GiB and the repeats were not measured. Filling the first such store outlasted the run's limit, and the memory that it left behind spoiled the later runs. Cold memory took 1.5-2.7 s a GiB there.

The records of 2 TiB without their pages took 0.5-1.3 s in six restarts, on a machine under heavy load. Leaving 2 TiB of mapped huge pages would add about 0.9 s, by extrapolation.

## Resizing

A smaller size makes the donor overfull, so hosts' balancing moves copies off, and no new message is needed. Once they fit, the donor moves the bodies and records beyond its new end to free slots, and cuts the file.
The size is kept in the header together with the configured one that it replaced. So a restart does not undo it, and an edited setting still wins.

## What else changed

- **No spare bodies.** There were 16, for threads that still held a freed one. They cost nothing while sparse, but would now cost 64 MiB. Such a wait is brief, so a writer yields and tries again.
- **A sparse copy on a full tmpfs no longer starts.** Serving it took a check before every write and a map of holes. It is refused, with the room that it needs.
- **A wrong guess:** that owning the memory would by itself protect the room for repair. Hosts counted a donor that was short of its size as dead, if that admitted more, and the test still failed. Now only one that is still taking memory counts so.
  The cost is that a donor stuck with little holds a small fleet down, as one configured that small does. Drain it, stop it and forget it.
