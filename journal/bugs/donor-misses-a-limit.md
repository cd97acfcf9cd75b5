# A donor misses some limits on its memory, and is killed as it starts

**Found by** a model, in 0.6.0.

**How it showed.** The kernel kills the donor as it takes its memory, with no message from farfence. Its store stays behind. When it was bound to a memory node, other processes were sometimes killed first.

**Cause.** `memory_bounds` knows nothing of nodes, and takes a cgroup that it cannot see for no limit. `parse_mount` does not undo the escapes of `/proc/self/mountinfo`, so it does not see one in whose name systemd has escaped a hyphen.

**Fix.** The escapes are undone. The nodes that a cpuset or the donor's own policy binds it to are a bound, read from `/proc/zoneinfo`. Where cgroups may be out of sight, the donor tries each step first in huge pages, with 16 MiB more. A full cgroup refuses those with `EBUSY`, and kills nothing for them. It [may kill for a neighbour's page](trial-for-a-hidden-limit-kills.md) meanwhile.

**Cost.** In such a container it takes memory more slowly, and after a refusal it grows no further until it restarts.

**What is left.** The trial learns nothing where the kernel gives no huge pages, and misses `memory.high`. A tmpfs with `mpol=bind` is not heeded. None of these was tried.

**Tests.**

- `test_it_finds_the_limit_of_a_container_whose_cgroup_has_a_backslash` in `tests/faults/donors/test_memory_limits.py`
- `test_it_survives_a_limit_above_its_cgroup_namespace` in `tests/faults/donors/test_memory_limits.py`
- `test_it_survives_being_bound_to_a_small_memory_node` in `tests/faults/donors/test_memory_limits.py`
