# A restarted host daemon let a process outgrow its cgroup

`test_so_is_a_service_whose_configured_reservation_is_raised_beyond_its_cgroup` failed now and then: the cgroup's OOM killer ended the service just after a restart of the host daemon.

| Code | Failures |
|---|--:|
| 0.5.0 | 0 of 296 |
| With the controller that [judges by benefit](../benefit.md) | 40 of 541 |
| With that change reverted | 0 of 137 |
| With the fix | 0 of 211 |

A new daemon served each process before it had read the process's cgroup. In between, a raised reservation was granted in full. The controller's change probably only exposed that gap.
The daemon now confines a process first, and then takes it over. The test is unchanged.
