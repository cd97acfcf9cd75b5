# `set-host` accepted a reservation that did not fit beside its cgroup's local memory

**Found by** a model, testing [the cgroups' accounts](../cgroup-account.md).

**How it showed.** A service had 128 MiB configured, in a cgroup of 256 with 70 of local memory. `set-host` raised that to 200, and saved it. After a restart of the daemon the service had no reservation, and its next start was refused.

**Cause.** `run` and `set` wait for the cgroup's plan, and undo what it will not keep. `set-host` saves its change first, and had compared only the reservations with the limit.

**Fix.** Before it saves, it has each cgroup planned with the new reservations, and refuses if one that it raises would be short.

**Test.** `test_or_cannot_hold_beside_its_local_memory`, in `tests/faults/cache/test_reservations_in_cgroups.py`.
