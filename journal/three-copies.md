# Three copies

**Problem.** Two donors that die together take every process that has an extent on both. [Groups](groups.md) make those few, but a service that must not end needs a third copy.

## Decisions

**The count is one number in the process's record.** An extent keeps its four slots, and its new flags lie in padding. Six slots would have let two donors drain at once without a spare, but would have grown every outbox slot of every run.
Instead a third copy is added only once the second is complete, so the copy that gives up its slot no longer counts anyway.

**A write waits for a third place if there is one.** Going on at two whenever a donor is silent is simpler, and saves a grant's round trip. But then a pause just before two deaths loses pages, in a fleet that had room for them.
So an extent makes do with two only after a refused placement, or while just two domains are up. It also goes around a slow donor that cannot be replaced, so a third copy never stops a run that two would serve.

**Donors read the count in the ticket's lowest bit.** Migration leaves no odd ticket in a store, so neither the store nor any message needed a field. Heartbeats count missing thirds apart. With one count, a host that has no third domain would have passed for stalled for ever, and stopped every host's balancing.

**Second copies come first in three places.** Thirds have their own bound on jobs, since donors make them wait. They have a rank of their own on the donors. And while any host lacks a second, they get the room that is kept for repair only if the donors in reach can hold every copy.
At first they got none of it then. In seed 3000031315 one donor's pause so left writes at two copies beside free room, and two deaths lost them. That room is kept for all of a lost donor's copies, third ones included.

**`farfence_attach` passes its options' size.** The struct had only padding left, which an old program may fill with anything. The old symbol reads the old fields.

## What failed

| Found by | Fault | Change |
|---|---|---|
| Two sieges | Donors put off rescuing thirds while any host's repairs advanced. A host in a restart loop, or beside a donor in one, advances for ever | Only an unfinished repair excuses, and for five minutes at most |
| The model | A copy that became a spare passed for a missing second in one heartbeat. On nearly full donors all thirds then waited 4 s | Repair after two deaths fell from 19-26 s to 12-14 s, in three seeds |
| Double deaths | A rack's dead donors were found in turn, at 60 ms each, and a write waited 256 ms | A silent donor's whole domain is asked at once. This also serves two copies |
| Double deaths | The shortcut for two domains left writes waiting for over a second when a third came up, as their extents were already marked as waited for | Such an extent always tries its placement |
| The simulator's own checks | They took two copies for the end of all damage, though a third could still be unchecked, and forgot that an old store may hold rot | Both are tracked |

The bound of 250 ms on accesses in a double death leaves out writes that [a resumed fork holds](bugs/resumed-fork-holds-writes.md). Those waited up to 3.1 s.

## Costs

`tests/scale/three_copies.py costs --mib 768`: one thread, six donors, the simulated link of 25 Gbit/s, three alternated runs on a quiet AMD guest. It compares the commits just before and after the count, without the changes above.

| | Before | Two copies | Three |
|---|--:|--:|--:|
| Scan, MiB/s | 2,113-2,231 | 2,128-2,297 | 2,197-2,310 |
| Rewriting scan, MiB/s | 886-978 | 912-983 | 790-863 |
| Scattered writes, thousands a second | 10.5-10.9 | 10.1-10.8 | 10.1-10.5 |
| `fork` and the child's exit, ms | 40-44 | 36-39 | 40-43 |

The link allows a rewriting scan 1,490 MiB/s with two copies and 990 with three. So three copies reach 80-87% of their roofline, and a host that fills its link would lose a third.
Repair could not be told apart, since each `status` took about 1.5 s with a donor dead. It showed no single copy after 5.1 s in eight runs, and after 7.0 s in one with two copies. After two deaths, the next one showed all three.

The model has finer times. This is `fleet_model kill --stored 48G --group-extents 128 --uneven`, with 300 hosts, 40 donors, no scans and a thirty-second of the data, for one seed. Repair begins at 3 s.

| Processes with three copies | Deaths | No single copy, s | All copies, s |
|---|--:|--:|--:|
| None | 1 | 6.1 | 6.1 |
| Half | 1 | 5.7 | 5.8 |
| All | 1 | 0 | 5.7 |
| All | 2 | 5.6 | 8.9 |

At full size the last would be about 190 s, which was not run. The largest group's one source sets the time to a second copy. The mean process lived on 1.02 triples of donors.

## Left

- In just three domains, [no room is kept](reserved-room.md#three-copies-in-three-domains) in each for its own third copies, and status's `repairable_loss` speaks only of second ones.
- `drain` checks that third copies fit in all, not that the room is in the right domains. If it is not, the drain waits, and nothing is given up.
- A third rescue has the same rank as a second.
- Services' p99 beside three-copy writers was not measured.
