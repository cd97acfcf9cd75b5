# A copy that finds no place asks for room

## The problem

In a well-filled fleet with racks, the free room is often in the wrong domain. Five mechanisms dealt with that, and each had a state that it could not leave.
The balancer made way for second copies only, at eight copies a second, and only if just one domain had room. Third copies held back only while a heartbeat said that some host was repairing.
Rescues treated second and third copies alike. A shrinking donor was emptied by the balancer, which stops at the mean. A drain waited.
Models found nine ways to leave pages with one copy, or a command waiting, for good.

## Options

| Option | Outcome |
|---|---|
| Delay third copies until every host has had its turn | Not built. A host can be down for any time |
| Keep room for third copies, or keep them out of the room for repair | Not built. The first costs every fleet room, and the second leaves runs with two copies beside free room. Neither helps a drain |
| Have hosts infer the need from loads and from each other's counts of unsafe extents | That was 0.6.0. A count does not say which domains would do, or whether room is the trouble at all |
| A coordinator that plans the moves | Not built. It would have to know every extent's place |
| The copy's maker tells the donors that would do, and they tell all hosts | Chosen |

## Why single moves are enough

Say that a second copy lacks a place, so all free room is in its partner's domain. Any extent without a copy there can move one there, which frees a place elsewhere. Any extent with three copies has one to give up outside that domain.
If there is neither, every extent has one copy there and at most one in the other domains, and those are full. No arrangement does better.

A third copy, or one that leaves a donor, has up to two partners. If both their domains have room, the same holds for the pair. If only one has, every extent has a copy outside the other, so any that lacks the roomy domain can move at once. No chain of moves is ever needed.

The limit is that of Gale and Ryser: all copies must fit in the fleet, all but one of each extent outside the largest domain, and all but two outside the largest two. `room.cpp` had it in three forms, and now has one.

## What went wrong on the way

- **Every host made all the room.** None sees another's moves until they end. In the model, with 100 hosts and 40 donors of 16 GiB that were 97% full, a repair copied 3.06 times the dead donor's contents.
  With 300 hosts and 64 GiB it had not ended after 20 s. Each host now takes on its share, by its copies on that donor. The first then copied 1.69 times as much, and the second 2.2 times, in 9.7 s.
  The moves break groups up: two further deaths would then have hit 0.33% of processes, against 0.2% for whole groups on so few donors.
- **Rescues for a running host looked needless** when it had copies in three domains, which merely differed. Leaving them out broke a siege of the simulator: the host could not reach the third, whose pages were old. That was undone.
- **Donors were to notice a lost store by calling each other.** That takes up to 10 s, and a new host took the room in 0.7 s. The new store now names itself in its first call.

`HostRoom::ceiling_for_third` stays, though nothing rests on it. It spares second copies the wait for room that a third has only just taken.

## The simulator

Seeds from 15000000001 fill five to fourteen donors of mixed sizes in three to five racks, from up to six hosts. They then lose donors and racks, drain and shrink, while daemons may be away.
After each change, every copy must have its place within 40 s if the limit above allows it, which the simulator works out for itself. With all donors back, the fleet must grant what a fresh one would, less half an extent for each donor.
Every other seed ends with the first of those checks too. After each step of a daemon, its frames and its extents are recounted, and so are a donor's copies after each grant or free.
