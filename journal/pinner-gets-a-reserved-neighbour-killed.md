# A run that pinned past its part of a cgroup got a reserved neighbour killed

**Found by:** A model, testing [the fix that makes room for pins](pinner-overfills-its-cgroup.md).

**How it showed.** In a cgroup of 256 MiB a service had reserved 160. Another run slowly pinned 90, and the kernel killed the service, which was the larger.

**Cause.** The overdraft for pins was bounded by an eighth of the cache, and not by the cgroup.

**Fix.** It must also fit the run's part of its cgroup. Past that the pinner is killed, with the usual message.

**Cost.** It is killed at the cgroup's margin, before the limit: at 37 MiB in that run.

**Test.** `test_pins_beyond_its_cgroups_room_cost_a_reserved_neighbour_nothing` in `tests/faults/test_room_for_pins.py`.
