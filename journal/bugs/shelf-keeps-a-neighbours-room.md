# A donor keeps a rebooted host's pages although a neighbour needs the room

**Found by:** A model, with [a drained donor's shelf](shelf-starves-a-neighbouring-donor.md).

**How it shows.** Two donors share a tmpfs that is smaller than their sizes together. After a host's reboot, one keeps its old pages on the shelf, and the other finds no memory. Allocations are refused. Nothing is lost.

**Cause.** A shelf yields only to its own donor's grants, and no donor hears that another wants memory.

**Gone with its premise.** A donor [owns its size](../owned-memory.md) whatever it holds, so donors no longer trade memory. An ended boot's pages count as used until an operator frees them. The test went too.
