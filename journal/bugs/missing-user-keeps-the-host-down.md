# A failed look-up of a user kept the host daemon down

**Found** by a model, reading 0.4.0. If a reservation's user could not be found, the daemon exited with 2, after which systemd does not try again.

**Cause.** It was taken for a mistake in the settings. But a directory service that has yet to start gives the same answer as a wrong name.

**Fix.** The look-up is among the checks of the machine, so a start exits with 1. `--check-config` still exits with 2.

**Cost.** With a name that really is wrong, systemd keeps trying.

**Test.** `test_a_host_whose_reservations_user_cannot_be_found` in `tests/system/test_start_checks.py`.
