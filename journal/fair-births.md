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
the shells in one run.

## What was changed

**Turns.** Each class has a thread for births and ends, and on it runs take turns. Ends still come first, but only within a run. Time stamps in
the daemon then showed a service's birth waiting 0.1-0.3 ms for its turn at the median, and 16 at worst.

**Clones.** The same stamps showed up to 99 ms spent waiting for the donors to grant the clones. A neighbour's clone waited while its original was being
copied, and held the lock that every grant needs. A body that is being copied now counts as shared, which keeps writers off it and lets clones through.
In one run each with neighbours of 512 MiB, that step's median fell from 5.1 ms to 2.2, and its worst from 99 to 25. The table does not show a gain in the whole.

**The outbox.** On a guest of eight CPUs, the slowest forks beside the forkers were the service's first three. Its quota had just fallen, so its outbox was full,
and draining it took 50-64 ms of their 82-100. A fork now drains for 5 ms, and the child gets a copy of what is left (52fe69f). It finds those pages as a restarted daemon would,
and writes them under versions of its own, so it does not matter which of the parent's writes its clones have. That step now takes 10-18 ms at worst.
The simulator gets there in one seed of eleven. It caught both planted bugs: a page left out, and one that was also mapped for a reader.

| Eight CPUs, runs of 8 s in turn | Forkers: longest, ms | Before | Shells: longest | Before |
|---|---|---|---|---|
| A quiet guest | 82, 56, 60, 76, 69, 72, 42 | 55, 71, 58, 85, 81, 67, 44 | 30, 29, 31 | 25, 32, 28 |
| The same in the last four, after the first five forks | 36, 49, 63, 42 | 53, 68, 52, 37 | | |
| Up to 1.1 cores stolen | 97, 69, 139 | 174, 115, 93 | 36, 53, 69 | 44, 75, 62 |

So the whole shows no clear gain. The first fork is still the longest in most runs: every step of it shares the machine with that write-back.
We kept the change because it bounds a wait that had reached 13 s on saturated links. That case was not measured again.

## What is left

**The target of 50 ms for the longest fork is missed beside the forkers.** No one step is the cause. These are from time stamps in five runs, on a guest whose hypervisor stole time.

| Step, ms | Median | Worst in a run |
|---|--:|--:|
| The outbox drains | 0.2-0.3 | 10-18 |
| The donors grant the clones | 2-4 | 11-89 |
| The kernel forks, and the daemon reads its report | 5-8 | 11-32 |
| The child's partition starts, with 16,000 resident pages | 4-6 | 19-28 |
| The handshake | 1-2 | 5-26 |
| The parent is woken, and says that the fork is over | 2-4 | 13-24 |

Each step passes through two or three threads, and every CPU is busy, mostly with the neighbours' clones on the donors. A native fork, which waits for a core once or twice,
takes 17-19 ms at the longest there. Donors on two CPUs of their own (cb370f6) did not help: 94-120 ms, since the grants then queue behind that copying instead.

A thread for each run was not built. It would let 24 shells take more of the daemon's share.
