# A host was forgotten without `--force` while its donors were stopped

**Found** by a model. `up` then never started that host again, and its program waited for ever.

**Cause.** Only donors that answered were asked what they kept for it, so silence counted as nothing.

**Fix.** Any silent donor is an objection.

**Cost.** Forgetting a host needs `--force` while a donor is down.

**Tests.** `test_forgetting_a_host_takes_force_while_its_donors_are_stopped` in `tests/system/test_maintenance.py`.
