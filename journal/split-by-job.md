# The host's large classes are split by job

## The problem

Speed work was about to edit four places that each had too many jobs. `Context` had 40 members under three locking rules, which only a comment told apart. `ExtentMap` had about 65 methods.
`Partition` served faults, took processes over, watched forks and reported. `commands.cpp` was the slowest file to compile. Three threads also read `/proc` for processes, and one stuck reading stopped its thread for all of them.

## The choice

| Was | Is |
|---|---|
| `Context` | One type for each rule: `GatedState`, `PlainContext` and `Context` |
| `Faults`, `Loader` | Their halves for the gate are `PlainFaults` and `PlainLoader`, which get only a `PlainContext`. Overdrafts and kills are `FrameFinder`'s |
| `Partition` | A front that hides `PartitionCore`, `Serving`, `Upkeep`, `LostPages`, the start, the watch on forks and the report |
| `ExtentMap` | It keeps copies and their completeness, beside `Routes`, `KnownDonors`, `Agenda` and `ExtentTally`. The proof before a free is in `surplus.cpp` |
| `Processes` | An interface, which `ProcessTable` implements |
| `Commands` | A file each for status, risks and the commands on a run |
| The watches on `/proc` | One `Sampler`, which looks on threads on the side. A stuck process keeps its last sample |

## What was rejected

- **Passing each part only its own members.** Most use eight or more, so every constructor would have listed them. Inheritance keeps the names, and still lets the compiler check the gate's rule.
- **Splitting `Processes`.** A child moves from the newborn to the living under one lock, and with two, status could count it twice.
- **Letting the sampler share the list of stuck processes** with those who read mappings. It would then have passed over a process whose address space is locked, whose waits matter most.
- **Sampling local memory ahead of time.** That reads the environment of every process on the machine, so it stays with the command that asks for it.

## How it was checked

The simulator is deterministic, and prints every event and message of a seed. Those traces were the same before and after, byte for byte, for three seeds of each of its 20 kinds across the map's split, and two across the partition's.

By callgrind, over 2,000 scattered misses with no network, the part of `serve` outside the lock takes 1,035 instructions a miss, and took 1,027 in 0.6.1. With the part under the lock it is 9,766 and 9,707.
Those figures include other changes since that release. No time was measured, since the machine was crowded.
