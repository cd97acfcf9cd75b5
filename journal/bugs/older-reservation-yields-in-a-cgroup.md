# When a cgroup's reservations stopped fitting, the older one could be dropped

**Found by** a model, testing [the cgroups' accounts](../cgroup-account.md). On 0.6.0 the cgroup killed a process instead.

**How it showed.** Local memory grew beside a configured reservation of 96 MiB and a younger one of 64. In 4 of 5 runs the first fell to 30 MiB, and the second stayed whole.

**Cause.** `keep_reservations` ordered those that it had kept before only by how full they were.

**Fix.** Configured reservations stay first, and then the others in the order in which they were made. A new daemon does not know which the last had kept, so its first plan still prefers the fuller.

**Tests.** `PlanCgroup.OfThoseThatStopFittingTheConfiguredOrElseTheOlderStays`, and `test_the_older_one_stays_though_it_is_not_yet_filled` in `tests/faults/cache/test_reservations_in_cgroups.py`.
