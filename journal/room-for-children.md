# A child of `fork` gets room of its own

## The problem

Under `--commit touch`, 0.6.0 let parent and child [share the room](commit-on-touch.md) of unchanged blocks. Each had copies of its own, and a donor counted them once. So repair, moves, mending, limits and status all had to know of it.
Models that tested 0.6.0 showed 21 faults under that option. In the worst, one donor's death was never repaired in a fleet that was 40% full.

## The options

The counts are by reading each fault's cause. Only the last option was built.

| Option | Faults that it cures by itself | What remains |
|---|--:|---|
| Mend each fault where it shows | One at a time | Every later rule about room must know of sharing too |
| One owner for each shared block, which repairs, moves and counts it | 10 | Reads, losses and restarts would cross two partitions, with a record that 0.6.0 cannot take over. A rewrite still needs room, so somebody still dies on full donors |
| **Room of its own, as under `map`** | 15 | A `fork` needs more room |

The other six concern zeros, discards, `mremap` and refusals, and needed their own fixes either way.

The last is the only one under which memory that was granted stays granted. It also needs the least code.

## What it costs

Peaks of one copy in MiB, from `tests/programs/real/commitment.py pool snapshot`, once each, on ten cores. The parent writes 520 MiB, and its children only wait.

| | Cache | `touch` in 0.6.0 | `touch` now | `map` |
|---|--:|--:|--:|--:|
| Eight workers | 256 MiB | 908 | 4,764 | 4,800 |
| Eight workers | 2 GiB | 1,156 | 4,764 | 4,800 |
| A snapshot | 256 MiB | 816 | 1,048 | 1,048 |
| A snapshot | 2 GiB | 1,048 | 1,048 | 1,048 |

So a pool needs four to five times the room, and `touch` saves only what its parent has mapped and not written. A large process needs as much again to start a helper by `fork`, though not by `posix_spawn` or `vfork`.

## Blocks that 0.6.0 left shared

Donors keep read-only clones, so their stores and their service to 0.6.0 hosts are unchanged. For a new host daemon there were three ways:

| Way | Verdict |
|---|---|
| Give every copy its room at the takeover | Not built. A pool that fits only by sharing would fill the donors at once |
| Go on counting them once | Not built. That keeps all the code, and its faults |
| Count them in full, and let the donor take a copy's room when a page arrives | Built first. Another model showed that workers' writes then fill the donors, so that a neighbour's pages cannot be repaired |
| **Count them in full, and ask for a copy's room before its first write** | Kept. That is the one part of sharing that a host still has |

If that donor has none for the run's class, the copy moves. If no donor has, a child gets `SIGBUS`, as it did. A parent waits until there is room or its children have ended, where 0.6.0 killed them. The mark in the record lasts until a page of the extent changes, so 0.6.0 can take the pool back.

The price is that a running pool counts for more after the upgrade, against its limits too. A repair gives each process its own copy, so a pool that fits only by sharing [cannot be repaired](bugs/upgraded-pool-outgrows-the-fleet.md). So a fleet needs that room before its hosts are upgraded, as it would at the pool's next start anyway.
A test tried all this with a build of 0.6.0, until the next release [refused such pools](one-release-back.md).
