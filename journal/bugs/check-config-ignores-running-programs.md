# `--check-config` passed settings with which the daemon did not start

**Found by:** A model, testing 0.4.0.

**How it showed.** A new configured reservation did not fit beside a running one. The check passed, the restart failed, and the host waited.

**Cause.** The check read no records, and the start refused whatever did not fit.

**Fix.** The check reopens the recorded runs in a scratch cache, by the daemon's own code, and names what would fall short. That alone would leave a race, since a run can start between the check and the restart. So the daemon also starts anyway. Running programs keep their reservations, the rest is owed, and `status` shows `RESERVATION_SHORT`.

**Test.** `test_settings_without_room_for_running_programs_fail_the_check_but_not_the_start`, in `tests/faults/cache/test_run_terms.py`.
