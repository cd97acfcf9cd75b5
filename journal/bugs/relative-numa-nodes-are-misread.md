# A donor misread NUMA nodes that were given by rank

**Found by** a model, comparing the source with the kernel's.

**How it showed.** Under `MPOL_BIND` with `MPOL_F_RELATIVE_NODES`, a donor took other nodes for its own, or none. So it missed the bound on its memory.

**Cause.** `get_mempolicy` gives such a policy's nodes back as they were written. The kernel's `mpol_relative_nodemask` counts them through the nodes that the cpuset allows, and goes round.

**Fix.** The donor counts in the same way. If a policy has none of the allowed nodes, it has them all, as in the kernel.

**What is left.** The kernel gives back only whole words for the nodes that can exist, so a rank of 64 or more is not seen on a smaller machine.

**Test.** `test_it_lends_what_fits_a_node_that_is_given_by_rank` in `tests/faults/donors/test_memory_limits.py`, in a guest with two nodes.
