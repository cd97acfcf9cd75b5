# A successor serves first, and rebuilds later

**Problem.** Under 48 services of 100 GiB, a restart of the host daemon stalled every access for 1.3 to 1.6 s, and a hang stalled them for good. Copies counted as checked after 9 to 11 s.
The targets were 20 ms in order, 100 ms after a kill, 2 s for a hang, and 5 s for the copies.

## Figures

`farfence bench large --duration 1s --hang 2200ms` ran on a machine of 32 cores that had nothing else, with simulated links and unbacked donors. The last commit without this work, `d8f815d2`, alternated with `c3aba9fe`, which has other changes too.
One of the three earlier runs reached its time limit before it had checked every word. The 48 services never rest, and outnumber the host's cores.

| 48 processes of 100 GiB | Before | After | Target |
|---|--:|--:|--:|
| Longest access with no restart, ms | 106, 17 | 132, 109, 132 | |
| After a kill, ms | 1,800, 1,490 | **377, 348, 239** | 100 |
| In order, ms | Not run; [1,290-1,480 in 0.6.1](baselines-0.6.1.md) | **432, 503, 262** | 20 |
| In a hang, s | As long as it lasts | 1.54, 1.56, 1.63 | 2 |
| Copies checked after a kill, s | 12.4, 9.0 | **6.0, 5.6, 5.6** | 5 |
| The same in order, s | Not run; 8.6-8.8 in 0.6.1 | 5.2, 4.6, 4.5 | 5 |

The first row is higher after, and we do not know why. It leaves this benchmark unable to show 20 ms.

With a full cache of 15.2 GiB (`--processes 16 --size 1G --graph-size 1G --local 0.95`), one run stalled for 39 ms after a kill and 71 ms in order. Its copies counted after 0.3 s. The earlier commit was not run so, and 64 GiB was not tried.

## Where the time went

These are from time stamps and `perf` in the successor, under 48 nearly idle processes of 100 GiB. They had 12 cores of a busy guest, so only the large steps mean anything. Each row is one run.

| Step | Cost | Now |
|---|--:|---|
| The old daemon's end, until its lock and sockets were free | Up to 2 s | Not waited for |
| The checks of a start, with the trial of the kernel | 5-19 ms, even the second time | Made beforehand. 0.5 ms are left |
| Looking for holes in the records, by `fallocate` | 580 ms of processor time | Only if something but a daemon has changed the state |
| Looking for unknown donors in the records | 25-44 ms | Likewise |
| Entering 1.2 million extents, and the resident pages | 3.5 s of processor time | After the first faults |
| Of that, interrupts for fresh memory that was read before it was written | 1.0 s | 0.3 s, by writing first |
| Confirming each unwritten copy by a grant, and having donors read each written one | 44-60 s on those cores | Only if a donor's generation has changed |
| Descriptors, mappings and tables of one process | About 2 ms | Still before its first fault |

Two more steps were removed by reading, and not timed: two calls of `fsync`, and three readings of `/proc/locks`, each of which can wait for a grace period of RCU.

| Each on top of the last | Until all 48 were served |
|---|--:|
| A successor, and the rebuild after the first faults | 440-700 ms |
| No search for holes or donors | 265 ms |
| Fewer calls for each stripe | 130-240 ms |

The later changes were not timed by themselves: one stock of addresses for all sparse tables, four threads in place of one for each core and process, and a rebuild at the priority of faults.

## Who starts the successor

| Option | Outcome |
|---|---|
| The daemon starts it as a child | Not built. The first process ends at a takeover, which ends a container, and makes most service managers start a rival |
| Two equal daemons, as two units | Not built. Somebody must start the next one, and an upgrade is two restarts in the right order |
| A supervisor with both as children | Kept. It is the same under systemd, in a container and in a shell, and costs two small processes |

The supervisor is no part of a takeover. The successor sleeps on a robust mutex, which the kernel hands on before it frees the dying daemon's memory. It woke 0.7 ms after a kill.
That is only a hint. The successor then proves that every thread is past its last call, and counts them, since a listing of `/proc/PID/task` can pass over one.

A hang is judged on the supervisor's own running clock, and time in which a thread of the daemon waits for a core is excused. A review found that a step which is merely slow would kill every successor in turn, so each kill doubles the patience.

## Rebuilding by the extent

| Option | Outcome |
|---|---|
| A second, simple server for faults until the tables are whole | Not built. It could not evict, so a process would outgrow its cgroup |
| The successor follows the tables while it waits | Not built. It doubles the daemon's memory, and needs a log of changes |
| A fault enters its own extent, and threads enter the rest | Kept. Only calls, new room and repair need the whole, and they wait |

The kernel's list of an extent is read outside the lock, so it can be older than an order's end or a drop. The table notes such pages, and the list does not count for them.

## Wrong guesses

- **The socket could wait too.** A parent that is served lets its child try to attach, and that gives up after four refusals. The new test killed such children at once. So the socket comes first, and only the operators' port waits.
- **A daemon's own stores leave the state's ctime alone.** Backing the file at a start does not, so the search for holes still ran.
- **More threads would take processes over sooner.** Twelve used 1.2 cores between them. Every `mmap`, `madvise` and new thread holds up the others' page faults.
- **The rebuild could run below the faults.** Beside 48 busy services it then got a small part of one core, and status was away for 27 s.
- **A killed daemon left no half call.** The simulator's new timing showed one that had entered part of a commitment, which the next refused. That room stayed taken. The record now names the range.

A thread that could not rebuild tried again every 100 ms, and so never seemed stuck. A process that called `exec` during the takeover has no evictor to examine, and only the daemon's main thread learns of that.
So the daemon's start waited until that process had ended, for half a minute or more, in 12 of about 20 runs of `test_late_exec.py`'s discarded mutex on a loaded machine. With a pause of a second, 30 of 30 passed.

## The tests

Most fault tests expect a killed daemon to stay dead. They run with the supervisor, and kill or pause its whole group. A successor would hide a crash, so any takeover that a test has not asked for fails it.
Tests that freeze, trace or wrap the daemon use `no-successor`. The simulator rebuilds in steps that are up to 5 ms apart, and its lists of pages can be old. The soak begins every third fault with a takeover.

## What is left

[Later work](quick-takeovers.md) traced the stall, and [built the ranges](ranges.md). This was the list before that.

- **20 ms, and 100 ms at size.** About 15 ms pass before the first process, and each takes about 2 ms more. The rest of the stall beside 48 busy services was not traced. A successor would have to hold every process's descriptors and empty tables beforehand, and its sessions with donors.
- **New processes, children of `fork` and status wait for the whole rebuild.** So do the writes of a parent that is forking. A memory call waits only for its own process's.
- **Ranges.** Extents are still granted, cloned, freed and entered one at a time, and an unwritten one still has its table.
- **[A backup that is written over the state](bugs/program-younger-than-the-state-waits.md)** still costs the younger programs. Open descriptors would not help: the bytes are written into those same files.
- A process that is stuck in the kernel is tested only without a successor. The test of the units under systemd, with `reload` and a kill, has since passed once in an emulated guest.
