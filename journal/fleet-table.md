# One table of the fleet, and one function for its room

## The problem

Hosts, `drain`, `ok-to-stop` and status each worked out room in their own way, and the commands borrowed a header of the host's for part of it.
A host learnt of a drain only from the donor that drained, and nothing of other hosts' repairs. `Fleet` had 55 methods.

## What was built

- **`Fleet` has seven parts,** under one lock: discovery, health, copies, room, placing, balancing and the bound on repairs. What a fault asks takes no lock.
- **`Room` is a pure function of a table of numbers.** Hosts fill the table in from heartbeats, and commands from status. The ceilings are the same numbers as before.
- **Room for a rack** is the same arithmetic with each domain as one donor. A property test fills 300 random fleets to that ceiling, and asks status's side of the arithmetic whether each can lose any domain.
- **Donors share rows,** each written and versioned by its own donor alone, so no two writers can disagree.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A version that outlasts a restart | The date, which may be wrong. A count on disk, which may be from a backup | Begin at 1. A donor that meets its own row with a later version outbids it |
| A paused host that wakes and allocates before any heartbeat | Gossip alone, which loses that race | A grant names the drains that its host has heard of, and waits unless the donor agrees. Repairs never wait |
| Hosts' rows | Passing them round too. They change with every allocation, and every host calls every donor anyway | Each donor adds up what it hears, and a host takes the largest sum |
| Where to ask for a rack's room | On hosts, where one without the setting would take the room | On any donor. The table carries it to all hosts and commands |
| Ceilings by search over one test of "can this loss be repaired" | It is quadratic in the donors, for each allocation | Closed forms, and a test that the two agree |

A rescue's margin, a 256th of the donor, stays in `taker.cpp`. It is that donor's own, and does not depend on the fleet.

## A thousand donors

The directory sorted and hashed its whole list for each newcomer. Its digest is now a sum, and a donor asks only its seeds and about 16 others for their lists. `fleet_model` with 1,100 donors then still took 178 s of a core,
half of it in a walk of all peers for each heartbeat that was due. With a queue it takes 93 s. Every donor still calls every other.

## What it does not close

[`one-full-tmpfs-stops-allocations`](bugs/one-full-tmpfs-stops-allocations.md) is no lack of knowledge. Donors of 8, 96 and 96 MiB can repair only 8 after a large one dies, so no ceiling grants more and keeps the promise.
