# A loss names its copies

## The problem

A donor had one generation, and any loss raised it. Every host then audited every copy there, and forks waited meanwhile. One damaged page of a full donor meant 393,000 audits. So did `forget` of a host, on every donor.

## Options

| Option | Outcome |
|---|---|
| Leave the generation alone, and send hosts the names | Not built. Frees, acknowledgements and proofs of loss all rest on an unchanged generation, so each would need a second test |
| A generation for each owner, in a table | Not built. Every reply bears one, so reads would share a lock |
| Counters that owners are hashed to, and heartbeats that explain each rise | Chosen |

## The choice

The generation still rises at every loss, so no proof changes. A heartbeat adds the last eight tickets that have lost a page, each with its generation, and the generation since which that list is whole.
A host that is further behind audits everything, as it does if the donor says nothing. So no acknowledgement or retry is needed, and a burst of damage widens the doubt by itself.

- **Tickets, not copies.** A page is found damaged under its own lock, where the catalog cannot be asked which clones share it. A body knows its first copy's ticket, and the host doubts that extent in every relative of the process.
- **A changed label puts everything in doubt.** That is how a backup shows when it is copied over a running donor, and an audit finds the rest of it. Only damage within a page is named.
- **Owners that share one of the 4,096 counters** see it rise together. They repeat the writes that were in flight, and audit nothing.

## Evidence

`tests/faults/stores/test_named_losses.py` counts a host's audited bytes. After one damaged page, 0.5.0 audited 40 MiB and this release 4 MiB. After `forget` of another host, 80 MiB and none.
A host that ignores the names breaks a promise in 3 of the simulator's first 500 seeds.

A restart is [another matter](restarts-by-labels.md).
