# A repair's one detour can lead into the same lossy rack (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** The way from the survivor to one rack of three lost 45% of its packets. After 5 of 15 deaths, 44-80 MiB of 96 still had one copy 45 s later. Such repairs of 500 MiB took 142 and 166 s, and others 7-19.

**Cause,** by reading, and by where the copies lay. `Repair::go_around` allows each extent one detour. `Placer::note_cut` marks only one donor, so its neighbour is as likely a choice as a donor of another rack.

**Lead.** No fix has been tried. Allow further detours, and prefer another rack. [One lossy path](repair-stays-on-a-lossy-path.md) has another cause.

**Test.** `test_a_repair_leaves_the_lossy_rack`, in `tests/faults/repair/test_lossy_racks.py`, is expected to fail. Its lossy rack gains donors, to make that choice likely.
