# After a pause, the host daemon reads past its view of the fleet

**Found by** a model, in 0.6.0.

**How it showed.** While the daemon is paused, a donor dies and a new one takes the rescues of runs with three copies. With a `malloc` that guards its blocks, the daemon crashes as it goes on. With glibc's, it reads a neighbouring block.

**Cause,** confirmed by a backtrace. `ExtentMap::take_view` calls `take_strays` before it renews `view_`, so `exposure_of` indexes the old view with the new donor.

**Fix.** Strays are still fetched first, so that the new view has their donors, but are entered only after it.

**Test.** `test_it_reads_only_its_own_memory_after_a_pause_in_which_a_new_donor_took_its_rescues` in `tests/faults/hosts/test_daemon_health.py`.
