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

Seconds from the signal until the successor serves, by `tests/scale/full_donor.py 10 21`, on an otherwise idle guest with 32 AMD EPYC vCPUs and Linux 6.18.
0.5.0 (`f988798`) and format 3 (`8565bc4`) ran alternately, three times each, with no warm-up. Cells are the median and the range of all three runs.

| Full store | 0.5.0, stopped | killed | Format 3, stopped | killed |
|---|--:|--:|--:|--:|
| 10 GiB | 1.03 (0.97-1.18) | 1.00 (0.95-1.17) | 0.056 (0.036-0.062) | 0.045 (0.027-0.052) |
| 21 GiB | 1.92 (1.84-2.26) | 1.95 (1.87-2.38) | 0.058 (0.045-0.063) | 0.038 (0.030-0.053) |
| 2 TiB of records without their pages (`2048 --unbacked`) | | | 0.95 (0.76-1.13) | 0.65 (0.65-0.83) |

0.5.0 was timed by the same script's `measure`, with `FARFENCE_BUILD` naming its build, and a `fill` that wrote records of format 2 and every body whole, since that store is sparse.
Both donors had mapped all their bodies before each signal, and no host was connected. 0.5.0 spent 87-96% of its time in stopping.

On a machine under heavy load, the records of 2 TiB took 0.5-1.3 s in six restarts. Leaving 2 TiB of mapped huge pages would add about 0.9 s, by extrapolation.

`tests/scale/full_donor.py 10 90` ran once at `b4d6f481`, on a quiet AMD guest. A restart took 0.029 s at 10 GiB and 0.137 s at 90, and after a kill 0.028 and 0.118 s.
That slope gives 2.3-2.8 s for 2 TiB, against the target of 2. Two thirds of it are the old process's exit. Taking 90 GiB of cold memory took 130 s.

## Resizing

A smaller size makes the donor overfull, so hosts' balancing moves copies off, and no new message is needed. Once they fit, the donor moves the bodies and records beyond its new end to free slots, and cuts the file.
The size is kept in the header together with the configured one that it replaced. So a restart does not undo it, and an edited setting still wins.

## What else changed

- **No spare bodies.** There were 16, for threads that still held a freed one. They cost nothing while sparse, but would now cost 64 MiB. Such a wait is brief, so a writer yields and tries again.
- **A sparse copy on a full tmpfs no longer starts.** Serving it took a check before every write and a map of holes. It is refused, with the room that it needs.
- **A wrong guess:** that owning the memory would by itself protect the room for repair. Hosts counted a donor that was short of its size as dead, if that admitted more, and the test still failed. Now only one that is still taking memory counts so.
  The cost is that a donor stuck with little holds a small fleet down, as one configured that small does. Drain it, stop it and forget it.
