# A refused reload left no successor, and a spoilt file ended the host

**Found** by a model. After a typing error in the settings and `SIGUSR2`, status showed nothing. At the daemon's next death the supervisor ended with 2, so systemd left it down. Two deaths did the same with no reload, and one did if the file parsed but failed a check.

**Cause.** The waiting successor was dismissed before the next had passed its checks. It alone knew the last good settings.

**Fix.** A successor stays until another is ready. Every successor can fall back on [what the last daemon had](../legacies.md), and a reload whose child must do so is refused. Once a daemon has served, a supervisor that gives up ends with 1.

**Cost.** A fourth process runs during a reload.

**Test.** `test_a_spoilt_file_of_settings_costs_nothing_through_a_reload_and_many_deaths` and the two after it in `tests/faults/hosts/test_legacies.py`.
