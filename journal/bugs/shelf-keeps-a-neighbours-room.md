# A donor keeps a rebooted host's pages although a neighbour needs the room (open)

**Found by:** A model, with [a drained donor's shelf](shelf-starves-a-neighbouring-donor.md).

**How it shows.** Two donors share a tmpfs that is smaller than their sizes together. After a host's reboot, one keeps its old pages on the shelf, and the other finds no memory. Allocations are refused. Nothing is lost.

**Cause.** A shelf yields only to its own donor's grants, and no donor hears that another wants memory.

**Still open.** No fix was built. Giving up the shelf whenever memory is short would let a twin machine destroy the first one's pages at once. Giving it up on demand needs a new message between donors, and a capacity that counts the neighbours' shelves.
`farfence drain`, and then `--cancel`, empties a shelf.

**Test,** expected to fail: `test_a_shelf_yields_to_a_neighbour_on_its_tmpfs` in `tests/faults/stores/test_competing_for_memory.py`.
