# Inside one memory cgroup, scans pushed out a service

**Found by:** A model, testing 0.4.0.

**How it showed.** A service and five scans shared a cgroup of 256 MiB. The service fell from 100 MiB and 100% hits to 20-43 MiB and 20-41%.

**Cause.** A cgroup's room was split evenly among whoever grew, and a scan always grows.

**Fix.** The room is split by the planner's own tiers. A run's part starts from its allowance and not from its resident pages, or the slack that eviction keeps free would come off it at every look. The service keeps 101 MiB and 100%.

**Limit.** The controller's quotas play no part within a cgroup, so two runs that both reuse their pages still get even shares of it, whatever their class.

**Test.** `test_scans_take_nothing_from_a_service_in_their_cgroup`, in `tests/faults/cache/test_fence.py`.
