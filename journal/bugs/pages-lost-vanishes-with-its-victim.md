# A loss vanished from status with its victim

**Found** by a model, testing 0.4.0. A busy program died of `SIGBUS` within milliseconds of a loss. `status` then said OK, no metric showed
it, and the alert could not fire.

**Cause.** Lost pages were summed over living processes only.

**Fix.** The host counts each lost page in its state, by run, so the count outlasts the daemon too. `PAGES_LOST` stays for ten minutes and
names the runs, the alert follows that problem, and `farfence_host_lost_bytes_total` keeps the sum.

**Cost.** The verdict stays ERROR, and `doctor` fails, for ten minutes after a loss. `test_two_donors_are_destroyed` expected OK at once,
and now expects that problem alone.

**Tests.** `test_a_loss_is_reported_after_its_victim_and_its_daemon_have_died` in `tests/faults/reports/test_unseen_nodes.py`.
