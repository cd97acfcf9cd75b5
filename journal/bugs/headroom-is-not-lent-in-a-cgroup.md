# Unused headroom is not lent within a cgroup

**Found by** a model, in 0.6.0.

**How it shows.** A service uses 170 MiB in a cgroup of 256. An idle run starts there with `--headroom 140M`, and the service falls to 57 MiB, while that memory stands empty.

**Cause,** in 0.6.0. `divide_room` makes the reservation and all the headroom the floor of a run's claim. The cache's planner counts only the headroom that is wanted.

**Fix.** A run claims only the headroom that its children and pins want now. It gets those frames from the cgroup's [account](../cgroup-account.md), as neighbours leave them.

**Cost.** In a full cgroup, a snapshot and its parent's writes now wait for neighbours' pages to leave.

**Tests.** `test_headroom_that_is_not_in_use_costs_a_neighbour_nothing`, in `tests/faults/cache/test_reservations_in_cgroups.py`.
