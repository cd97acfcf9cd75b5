# A whole group is repaired over one path

**Found by** a model, in 0.6.0.

**How it shows.** On twenty donors with links of 300 Mbit/s, 444 MiB took 28 s, where the sizing rule allows 15.5. With 45% loss between the source and the stand-in, 40 of 284 MiB were still single after 612 s, though four other donors had room and clean paths. Status named no cause.

**Cause.** A group has one surviving donor, and `Placer::place_copy` gives all its new copies to one stand-in. `Repair::find_detour` looks for another only after two syncs have failed, and a sync that gets any reply never fails.

**Fix.** A donor that pulls under 32 MiB a second from a source, with credit to spare, says so when the host next asks. The host then gives each extent one further copy elsewhere, and sends later ones past that path.

The first figure was the manual's mistake. A group that has lost one donor has a single source, whose link bounds its repair however many targets there are.
The test of it had 160 MiB behind a link of 100 Mbit/s. That takes 13.4 s with no header and no paging, and 16.4 s with the grace period, where the rule allowed 16.1.
More targets would gain nothing, since a target's link is as fast, and would put the process on more pairs of donors. Only [scattering](../groups.md) removes the bound, and then any two deaths hit most large processes.
So the manual's [rule](../../docs/scale.md#the-time-of-a-repair) now has that term, and names the link that ten minutes need.

**Cost.** If the source itself is slow, the extents under way are pulled twice. A group that has left a path lies on three donors until it is gathered.

**Tests.**

- `test_the_modelled_repair_of_one_large_group_keeps_to_the_sizing_rule` in `tests/scale/test_scale.py`, for the new rule
- `test_a_repair_goes_around_a_lossy_path_between_two_donors` in `tests/faults/repair/test_slow_repairs.py`
- `src/donor/sync_source_test.cpp`
