# How long a donor's queue is borne

**Problem.** Since [overload was told from a fault](overload.md), no delay counted against a donor, and every timeout grew with its own round trip.
So [a donor could keep accesses waiting for any time](bugs/ailing-donor-is-gone-around-late.md), if it got there by degrees. But going around a donor costs a copy of each extent that is written meanwhile.

| Option | Outcome |
|---|---|
| Cap the time before silence, at half a second and eight of the best peers' round trips | Not built. An idle peer's round trip is seconds old, so a queue on the host's own link would have made its busy donors silent |
| Compare the two acknowledgements of each write | Not built. It puts work on every write, and leaves out grants |
| **A trial or heartbeat that waits for half a second makes its donor late, if a witness answers three laps within a round** | Built. The witness is fresh evidence, and nothing changes for a shorter queue |

Half a second is above the 400 ms that overload is tested with, and leaves time to start the trial and to get a grant.
In the unit tests, a queue of 450 ms at one donor is borne, and so is one of 1.5 s at all of them.

Reads need no verdict, since reading the other copy costs nothing. They compare the two round trips, in doublings from 5 ms. A donor beyond that gets a heartbeat every 200 ms, since no read would show that it has recovered.

## Racks

A late donor has the rest of its domain tried at once, and so are all donors that wait for a trial. A witness has just done well, so the trials do not add to a general overload.

Our first form summoned only the domain, and chose as a witness any donor that was not on trial. With 30 of 39 donors firewalled, it had found three after half a second:
the witnesses were firewalled too, and only waiting for their own trials.

Trials do not find a rack that loses writes. So once two donors of a domain are avoided, a stand-in for one of them goes to another domain, if there is one.

## Measured

Eight programs write, on four cores of a busy machine. The faults are nftables rules and `htb` classes on loopback. Each figure is the longest access of one run of 6 s, with the first form.

| Fault | Two copies, s | Three |
|---|--:|--:|
| 13 of 39 donors, a rack, share 10 Mbit/s | 0.29 | 0.64 |
| They lose 5% of their packets | 0.57 | 0.89 |
| 18 of 39, in all racks, are firewalled | 0.78 | 0.66 |
| 3 of 5 share 10 Mbit/s | 0.28 | 0.26 |
| They lose 5% | 0.59 | 0.58 |

## Cost, and what is left

- A healthy donor whose queue exceeds half a second, beside a prompt peer, is gone around. After two seconds more it is called slow.
- While a rack is on trial, each of its donors has a witness that carries up to 3 MiB a second each way, unpaced.
- With three copies in just three racks, a lossy rack's stand-ins can only be in that rack. That is the 0.89 s above.
