# A donor misses some limits on its memory, and is killed as it starts (open)

**Found by** a model, in 0.6.0.

**How it shows.** The kernel kills the donor as it takes its memory, with no message from farfence. Its store stays behind. When it was bound to a memory node, other processes were sometimes killed first.

**Cause,** read from the code and not confirmed. `memory_bounds` knows nothing of nodes, and takes a cgroup that it cannot see for no limit. `parse_mount` does not undo the escapes of `/proc/self/mountinfo`, so it does not see one in whose name systemd has escaped a hyphen.

**Tests,** expected to fail:

- `test_it_finds_the_limit_of_a_container_whose_cgroup_has_a_backslash` in `tests/faults/donors/test_memory_limits.py`
- `test_it_survives_a_limit_above_its_cgroup_namespace` in `tests/faults/donors/test_memory_limits.py`
- `test_it_survives_being_bound_to_a_small_memory_node` in `tests/faults/donors/test_memory_limits.py`
