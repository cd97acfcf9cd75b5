# A run that pins past its part of a cgroup got a reserved neighbour killed

**Found by:** A model, testing [the fix that makes room for pins](pinner-overfills-its-cgroup.md).

**How it showed.** In a cgroup of 256 MiB a service had reserved 160. Another run slowly pinned 90, and the kernel killed the service, which was the larger.

**Cause.** The overdraft for pins is bounded by an eighth of the cache, and not by the cgroup.

**Tried, and undone.** The overdraft had to fit the run's part of its cgroup too, and the pinner was then killed in the service's place. But a model showed that this part can be far below what the cgroup has free.
A reserved service with 56 MiB pinned was killed in a half-empty cgroup, once a neighbour had ten sleeping children. That is worse, since it takes no misbehaving program.

**Fix.** An overdraft takes only [what the cgroup is measured to have free](../headroom.md).

**Test.** `test_pins_beyond_its_cgroups_room_cost_a_reserved_neighbour_nothing` in `tests/faults/cache/test_room_for_pins.py`.
