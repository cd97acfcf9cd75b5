# A start that failed got children of `fork` killed

**Found by** a model that tested 0.6.0. With its port taken, the host daemon failed at each start, and programs' forks returned children that were then killed.

**Cause.** The daemon took the programs over before it bound the port. It then unwound: its socket closed while its partitions still allowed forks.

**Fix.** The port is claimed first. Once any program may be served, a failure ends the daemon at once, as a kill would.

**Test.** `test_starts_beside_a_taken_port_kill_no_child`. On 0.6.0 it fails because no start succeeds. `test_a_restart_short_of_descriptors_kills_nobody` has starts that fail later, but no forks.
