# Granting, cloning and freeing by the range

**Problem.** `mmap` of 100 GiB took 0.5 s, 17 s if 48 processes did it at once, and a `fork` 0.56 s. The daemon took 2.2 MiB for each GiB that was never written.
The targets were 20 ms, 1 s, 30 ms and 0.1 MiB.

100 GiB is 25,600 extents and 51,200 copies, so 20 ms allows 0.8 µs for an extent. Each took 20 µs.
It had 8 KiB of versions backed, two placements with about ten holds of the fleet's lock, a tree node for each grant, four reviews of its safety, and a turn in repair.

## Figures

`farfence bench large --only calls` ran on ten cores of a guest whose other cores were busy. The links are simulated, and eight unbacked donors share two of those cores.
The same build varied by a fifth from one quarter of an hour to the next. Each row is one run, but for the last.

| Each on top of the last | `mmap`, ms | 48 at once, s | `fork`, ms | KiB for each GiB |
|---|--:|--:|--:|--:|
| Before | 503 | 17.4 | 562 | 2,263 |
| Ranges in the host, and versions backed when written | 63 | 1.9 | 59 | 156 |
| Donors grant 16 to a lock, a smaller entry, no reading of holes in the channel | 48 | 1.8 | 48 | 114 |
| The same later, three runs | **57, 61, 57** | **1.9, 2.1, 2.3** | **55, 68, 65** | **114** |
| Target | 20 | 1 | 30 | 102 |

All four targets are missed. The parts of the second row were not timed by themselves.

## Options

| Option | Outcome |
|---|---|
| A donor only counts a process's unwritten room, and an extent gets copies at its first write | Not built. Repair, rescue, drains, moves and strays all go by the copy, and each would need a second form. Donors of 0.6.1 would need the first beside it |
| Every copy keeps its name and its record, and the host decides once for many | Kept. The wire and the store are unchanged |

- **Placement.** Of each block of up to 1,024 extents, 16 are placed as before, and the rest follow them in turn. So neighbours still have different donors.
  Followers take at most a sixteenth of a donor's room at a time, so the last of it is still placed one by one. A call of up to 1 GiB has none.
- **Judgement.** Extents with the same donors and plain states are *alike*, and a question is asked once for all of them (`host/replicas/alike.h`). Repair never sees one that needs nothing.
- **Grants** wait in batches. A host has one long batch at a time on its way to each donor, or 48 processes would overflow its socket. Each repeat is half as long.
- **Clones** of unwritten extents stayed clones. A donor that drains takes no other grant, and a clone without pages costs it one more look-up.

## Versions

[A full tmpfs](full-tmpfs.md) had us back an extent's versions when it is committed. That is 2 MiB for each GiB, so the target rules it out.
A process of over 1 GiB now gets them at the extent's first write-back. The daemon counts what it owes, and refuses memory unless `state-dir` has that much free. So farfence never promises that room twice.

It cannot keep another program from filling the file system. Writes to new extents of a large process then wait, and status says for what. They lose nothing, and go on within two seconds of there being room.
Smaller processes are backed at once, as before.

## Where the time goes now

These are time stamps from one `mmap` of 61 ms, before the last row's changes, which shortened the third and the last step.

| Step | ms |
|---|--:|
| The process deals out its stripes | 2.6 |
| The daemon backs the entries, opens and places | 16 |
| Grants: 0.5 to 1 µs for each copy, on the donors' two cores | 27 |
| The daemon checks and commits | 7 |
| The process reads and sets 3 MiB of bits each | 8 |

About 5 ms of the daemon's are rests between steps, for faults. The grants cannot overlap the placing, since a request that does not fit must take no room.
So the host alone needs about 30 ms, and 20 needs the first option above. With 48 at once, 2.5 million copies on two cores are the limit.

What is left of the memory is 32 KiB of the process's `writable` bits, 24 of the copies' states, 16 of their record, and about 40 of routes, counts, names and freed batches.

## Wrong guesses

- **A pass over the extents is cheap enough to repeat while grants are on their way.** With 48 processes those passes were the largest item in the profile.
- **Reading a table costs nothing.** A read of fresh memory maps the page of zeros, and the write after it interrupts every core of the daemon. A read of a hole in the channel allocates.

The new timing made one seed of the simulator fail for an older reason. A read went again and again to an incomplete copy, which denied it at once. So it never counted as overdue, and the complete copy was not asked for 270 ms.
