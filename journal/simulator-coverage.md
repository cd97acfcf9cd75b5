# What the simulator covers

`tests/sim` runs the shipped host logic, cache and donor on one thread with a virtual clock. A seed decides the
fleet, the programs, the faults and the order of every event, so a failure replays exactly. A seed takes about 25 ms.

```sh
build/tests/simulator 1 500    # seeds 1 to 500, as `make test` does
build/tests/simulator 2947     # one seed, with a trace of its events and messages
build/tests/simulator 1000000001 40    # sieges, as `make test` does
tests/sim/plant_bugs.py        # shows that it catches planted bugs
```

Its summary counts how often each kind of fault came up. A long run is
`seq 1 500 100000 | xargs -P10 -I@ build/tests/simulator @ 500`, and [one such run](simulator.md#100000-seeds) is recorded.

## What is real and what is modelled

| Shipped code | Models |
|---|---|
| `Partition`, `Fleet`, `LinkScheduler`, `Cache` | The daemon's threads and its handling of children |
| `Donor` and its store, over ordinary memory | Sockets, with no limit on bandwidth |
| Sealing and checksums | The kernel's userfaultfd, the library's evictor, and programs |

A fleet has three to five donors and one or two hosts. Each host has a 2 MiB cache and a few processes, whose
threads read, write, scan, hint, pin, commit, discard, release, protect, fork and exit. Like the library, they settle
small discards and protections without the daemon when they can.

A daemon's thread can be preempted wherever it sends or installs a page without the partition's lock, and killed at
its calls on the kernel or the network. Races and kills between those points are left to the tests on real processes.

## Faults

| Of | Kinds |
|---|---|
| Messages | Lost, repeated, delayed by up to 300 ms, reordered; links cut one way or both |
| Donors | Paused, drained, restarted (singly or all at once), dead for good; answering heartbeats, but slow, out of memory, or deaf to bulk or large messages |
| Stores | Emptied, rolled back, corrupted while down, rotting while in use |
| Hosts | Daemon paused or killed (for up to a minute), machine rebooted, process stopped |

Most seeds destroy data on one donor at a time, and may strike the next as soon as the hosts report two copies
again. The others do not wait, and so reach true loss. Some destroy two or three donors 25 s apart while a daemon is away,
and require that nothing is lost.

## Checks

| Promise | Check |
|---|---|
| Two copies | When a page is dropped, a dirty frame is freed, a copy is given up or a donor writes or frees, the stores of two failure domains hold the page. It is decrypted and compared with what the program wrote |
| Latest write | Every access reads the last word written. `SIGBUS` comes only for a page that at some moment no store held |
| Reservation | Eviction never takes a reservation's owner below it, whatever its children do, and no owner or run that needs its reserved frames goes 100 ms without them |
| Refusal | Each committed extent has a copy in two failure domains, from the answer onwards |
| Repair | Within 30 s of the last fault every page has two copies, every access is answered, and then no copy is left over. When one donor fails alone, no access waits 250 ms; reads over 10 ms are counted |

After true loss the run forgets the dead donor, as an operator would. A lack of room is no excuse for a missing repair.

A host's copies are those in its slots, and its spares. A spare of a daemon that has died counts until the extent is next safe, since the new daemon has to find it.

## Echoes

Add 400,000,000 to a seed of any kind, and donors repeat their last answer for a page before each new one. The host then gets old pages that open, while it waits for their successors.

Seeds from 18,000,000,000 on bring a donor back with an old or damaged store while the host is cut off or away, or another donor drains. In every seed, each step is followed by a check that a copy which counts has every page that relies on it.

## Sieges

Seeds from 1,000,000,000 on have up to seven donors, and faults that last for minutes, pile up and heal one by one. Each takes about 0.35 s.

| Of | Kinds |
|---|---|
| Links | Some or all of a node's, cut one way or both, and mended in two stages; the network split in two |
| Donors | Off, paused or restarting without end; a rack going down in steps; two swapping addresses; one joining while a host is away |
| Hosts | Daemon dead, paused or restarting without end; machine suspended with its clock; process stopped inside `fork` |

| Promise | Check |
|---|---|
| No loss | A store is destroyed only while two failure domains hold every page, and 25 s after the last. So some store must always hold each page, and none may be called lost |
| Repair while the faults last | Within 120 s, a page has two copies on donors that work, if one that holds it can reach another domain with room. A host that works has two within its own reach, if it reaches a whole copy and such a donor |

Two things are not required. A donor that keeps restarting counts as a copy, since it has its pages each time. And two donors that do not know each other, and reach no seed, need not
copy to each other: a donor that restarts while every seed is out of reach knows only those that still call on it.

`host_fuzz` runs the same fleet under libFuzzer, with rubbish in donors' replies or in one process's channel.
