# Runs take turns at births

## The problem

Beside neighbours that made processes without pause, a service's `fork` took up to ten seconds. One thread ended every dead process, and then
started the child with the lowest random ticket. A high ticket could wait for as long as the neighbours kept going.

## Figures

`tests/scale/births.py forkers` and `shells` time the forks of a service with 64 MiB. The neighbours are eight programs of 64 MiB that fork in a loop, or 24 shells
that start programs. Programs, host and three donors share eight CPUs of a virtual AMD EPYC whose other CPUs were overloaded. Variants ran in turn,
for 8 s and 45 to 112 forks each. Every run is listed, in ms.

| Variant | Forkers: median | Longest | Shells: median | Longest |
|---|---|---|---|---|
| Before | 27, 44, 20, 40 | 186, 600, 166, 340 | 44, 20, 33 | 1,311, 1,099, 682 |
| Turns (ed7523e) | 12, 17, 31 | 143, 190, 104 | 23 | 61 |
| **And clones granted during copying (06b310a)** | 22, 25, 18, 20 | 157, 197, 152, 173 | 27, 20, 21 | 61, 47, 58 |
| Without farfence | 2, 3 | 17, 30 | | |

With no neighbours the median was 12 ms. In a quieter quarter of an hour, turns took the longest fork beside the shells from 1,191 ms to 32, and from 769 to 24 with all
the shells in one run. **The target of 50 ms for the longest fork is missed beside the forkers,** and is met beside the shells only on a quiet machine.

## What was changed

**Turns.** Each class has a thread for births and ends, and on it runs take turns. Ends still come first, but only within a run. Time stamps in
the daemon then showed a service's birth waiting 0.1-0.3 ms for its turn at the median, and 16 at worst.

**Clones.** The same stamps showed up to 99 ms spent waiting for the donors to grant the clones. A neighbour's clone waited while its original was being
copied, and held the lock that every grant needs. A body that is being copied now counts as shared, which keeps writers off it and lets clones through.
In one run each with neighbours of 512 MiB, that step's median fell from 5.1 ms to 2.2, and its worst from 99 to 25. The table does not show a gain in the whole.

## What is left

| Step | Worst seen, ms | Probable cause |
|---|--:|---|
| The parent's write-backs drain | 41-59 | Its first write to a clone takes turns with the neighbours' on the donors, which do not know a process's class |
| The child's partition starts | 19-53 | It enters every resident page, and the daemon has only one session's share of busy CPUs |
| Each step of the handshake | 7-39 | The same share, and the child's own |

A thread for each run was not built. It would let 24 shells take more of the daemon's share, which is what a service now waits for.
